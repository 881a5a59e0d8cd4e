// A query as the page holds it, and as the fragment of the page's address.

import { hasVector } from "./request.js";
import { typeOf } from "./sql.js";

/** The parts of a query that the form has a box for. */
export const FIELDS = [
  "prompt",
  "vector",
  "vector_column",
  "max_distance",
  "text",
  "text_column",
  "filter",
  "distinct_by",
  "order",
  "text_weight",
  "snapshot",
  "since",
  "since_key",
  "join",
  "joined",
  "steps",
  "within",
  "clips_by",
  "clips_order",
];
/** Those that it has a checkbox for. */
export const FLAGS = ["exact", "any_word"];
/** Filters that clicks have added: marked examples, counter-examples and facet values. */
const CHOICES = ["like", "unlike", "where"];
/**
 * What a click holds on to, until the next search from the form: the id of the snapshot on show,
 * that of the schema which named its columns, the time that `now()` stood for, and as JSON the
 * snapshots that its subqueries read.
 */
const CLICKED = ["on", "schema", "now", "sides"];
/** What a copied link adds, as JSON: the vector and text columns of its day, and their `reading`. */
const LINKED = ["index", "reading"];
/** A picture to search by, as a `data:` address. */
const PICTURE = "image";
const HELD = [...CLICKED, ...LINKED];
const USUAL_FACETS = 3;
/** Other binary columns may be large, so they are fetched only when chosen. */
const PICTURE_NAME = /image|img|thumb|picture|photo|preview|frame|jpe?g|png|webp/i;

const given = () => new URLSearchParams(location.hash.slice(1));

export const tableInAddress = () => given().get("table");

/** The parts of a query that let go of all that a click or a link holds on to. */
export const UNHELD = Object.fromEntries(HELD.map((name) => [name, ""]));

/** `table` with the columns that could be searched when the address was copied as a link. */
export function asLinked(table) {
  try {
    const { vector, text } = JSON.parse(given().get("index"));
    return { ...table, index: { ...table.index, vector, text } };
  } catch {
    // It is no such link, or a broken one, whose search will say so.
    return table;
  }
}

/** The tag that the address asks for, unless it is a link that names its own columns. */
export function tagInAddress(table) {
  const name = given().has("index") ? undefined : given().get("snapshot");
  return table.tags.find((tag) => tag.name === name)?.name;
}

/** The query in the address, with the defaults of `table`. */
export function fromAddress(table) {
  const parts = given();
  const list = (name) => parts.getAll(name).filter(Boolean);
  const query = {
    ...Object.fromEntries([...FIELDS, ...HELD].map((name) => [name, parts.get(name) ?? ""])),
    [PICTURE]: parts.get(PICTURE) ?? "",
    ...Object.fromEntries(CHOICES.map((name) => [name, list(name)])),
    ...Object.fromEntries(FLAGS.map((name) => [name, parts.has(name)])),
    select: parts.has("select") ? list("select") : usualColumns(table),
    facets: parts.has("facets") ? list("facets") : usualFacets(table),
  };
  const canFuse = hasVector(query) && query.text;
  return query.order === "fusion" && !canFuse ? { ...query, order: "" } : query;
}

export function toAddress(table, query) {
  const address = new URLSearchParams({ table: table.name });
  for (const name of [...FIELDS, ...CHOICES, ...HELD, PICTURE])
    for (const value of [query[name]].flat().filter(Boolean)) address.append(name, value);
  for (const name of FLAGS) if (query[name]) address.set(name, "true");
  const usual = { select: usualColumns(table), facets: usualFacets(table) };
  for (const name of Object.keys(usual)) {
    if (String(query[name]) === String(usual[name])) continue;
    for (const column of query[name].length ? query[name] : [""]) address.append(name, column);
  }
  return `#${address}`;
}

function usualColumns(table) {
  const isVector = ({ name, type }) =>
    /^list<(float|double)>$/.test(type) || table.index.vector.some(({ column }) => column === name);
  const isShown = (column) =>
    /\bbinary\b/.test(column.type) ? PICTURE_NAME.test(column.name) : !isVector(column);
  // A shredded variant cannot be read, and would leave the page without any row.
  const hasVariant = ({ type }) => /\bvariant\b(?!:)/.test(type);
  return table.schema.filter((it) => isShown(it) && !hasVariant(it)).map(({ name }) => name);
}

function usualFacets(table) {
  const isLabel = (column) =>
    ["string", "boolean", "list<string>"].includes(typeOf(table, column)) &&
    !/(^|_)(id|key|uuid|uri|url|path)$/i.test(column) &&
    !table.index.text.some((text) => text.column === column);
  return table.index.filter.filter(isLabel).slice(0, USUAL_FACETS);
}
