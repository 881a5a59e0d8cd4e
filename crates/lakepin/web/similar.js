// Searching by hits: the parts of the next query that make them its examples.

import { markedAs, marksOf } from "./marks.js";
import { NO_VECTOR, examplesOf } from "./request.js";

/** The parts of a query that make `hit` its only example. */
export function withExample(result, hit) {
  return { ...NO_VECTOR, vector: result.nameOf(hit), order: orderWithVector(result) };
}

/** The parts of a query that add the marked hits to its examples and counter-examples. */
export function withMarks(result) {
  const { table, query } = result;
  const marks = marksOf(table);
  const isUnmarked = (name) => !marks.has(name);
  // Examples take the place of a vector that was given as numbers, a sentence or a picture.
  const isKept = examplesOf(query).includes(query.vector) && isUnmarked(query.vector);
  const parts = {
    ...NO_VECTOR,
    vector: isKept ? query.vector : "",
    like: [...query.like.filter(isUnmarked), ...markedAs(table, "like")],
    unlike: [...query.unlike.filter(isUnmarked), ...markedAs(table, "unlike")],
    order: orderWithVector(result),
  };
  if (examplesOf(parts).length > 0) return parts;
  throw new Error("Mark at least one hit as like, so that the search has somewhere to start.");
}

const orderWithVector = ({ query }) => (query.order === "fusion" ? "fusion" : "");
