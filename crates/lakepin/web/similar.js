// Searching by hits: how to name a hit as an example in the next query.

import { examplesOf, vectorColumn } from "./request.js";
import { equality, identifier, keyColumns } from "./sql.js";

/** The parts of a query that make `hit` its only example. */
export async function withExample(result, hit) {
  const vector = (await filterFor(result, hit)) ?? (await vectorOf(result, hit));
  return { vector, like: [], unlike: [], order: orderWithVector(result) };
}

/** The parts of a query that add the marked hits to its examples and counter-examples. */
export async function withMarks(result) {
  const { query, marks } = result;
  const marked = async (kind) => {
    const hits = [...marks.keys()].filter((hit) => marks.get(hit) === kind);
    const filters = await Promise.all(hits.map((hit) => filterFor(result, hit)));
    if (filters.every(Boolean)) return filters;
    throw new Error(
      "A marked hit cannot be told apart from other rows by the filter columns on show. " +
        "Show a key under Columns, or use More like this.",
    );
  };
  const [like, unlike] = [await marked("like"), await marked("unlike")];
  if (like.length + examplesOf(query).length === 0)
    throw new Error("Mark at least one hit as like, so that the search has somewhere to start.");
  return {
    // Examples take the place of a vector that was given as numbers.
    vector: examplesOf(query).includes(query.vector) ? query.vector : "",
    like: [...query.like, ...like],
    unlike: [...query.unlike, ...unlike],
    order: orderWithVector(result),
  };
}

const orderWithVector = ({ query }) => (query.order === "fusion" ? "fusion" : "");

/** A filter that picks only `hit`. An Iceberg table need not have a key, so there may be none. */
async function filterFor(result, { row }) {
  const { table } = result;
  const parts = keyColumns(table, row).map((column) => equality(table, column, row[column]));
  for (const filter of parts.length > 1 ? [...parts, parts.join(" AND ")] : parts) {
    const { count } = await result.ask({ filter, count: true, limit: 0 });
    if (count === 1) return filter;
  }
  return undefined;
}

async function vectorOf(result, hit) {
  const { table, query, request } = result;
  const { column } = vectorColumn(table, query);
  const again = { ...request, select: [identifier(table, column)], limit: result.hits.length };
  const { hits } = await result.ask(again);
  const same = hits.find(({ file, position }) => file === hit.file && position === hit.position);
  if (!same?.row[column]) throw new Error(`That row has no ${column} to search by.`);
  return JSON.stringify(same.row[column]);
}
