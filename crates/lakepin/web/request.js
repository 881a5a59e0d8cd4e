// Turns the page's query into a request of the HTTP API.

import { Refusal } from "./api.js";
import { allOf, identifier } from "./sql.js";

/** The choice of text column that stands for all of them. */
export const ALL_TEXTS = "*";
const PAGE_HITS = 24;

/** The indexed vector column that a query searches, with its metric. */
export const vectorColumn = (table, query) =>
  table.index.vector.find(({ column }) => column === query.vector_column) ?? table.index.vector[0];

/** The indexed text columns that a query searches. */
export function textColumns(table, { text_column }) {
  if (!text_column) return table.index.text.slice(0, 1);
  return table.index.text.filter(({ column }) => [ALL_TEXTS, column].includes(text_column));
}

const isValues = (vector) => vector.startsWith("[");

/** The filters that pick a query's examples: the one in the form, then the marked ones. */
export const examplesOf = ({ vector, like }) =>
  vector && !isValues(vector) ? [vector, ...like] : like;

export const hasVector = ({ vector, prompt, image, like }) =>
  Boolean(vector || prompt || image) || like.length > 0;

export const hasClips = ({ steps, within, clips_by, clips_order }) =>
  Boolean(steps || within || clips_by || clips_order);

/** The parts of a query without anything that its vector is made from. */
export const NO_VECTOR = { prompt: "", image: "", vector: "", like: [], unlike: [] };

export function toRequest(table, query) {
  const { order } = query;
  fromLink(query.index);
  if (!hasVector(query) && query.unlike.length > 0)
    throw mistake("vector: counter-examples need an example to start from");
  if (!hasVector(query) && query.max_distance)
    throw mistake("vector.max_distance: a distance needs an example or a vector under Similar to");
  if ((query.prompt || query.image) && query.vector)
    throw mistake("vector: fill either this or Looks like, but not both");
  const weight = () => parseNumber("weights", query.text_weight);
  return present({
    vector: hasVector(query) && vectorPart(table, query),
    text: query.text && textPart(table, query),
    filter: allOf(query.filter, query.where),
    distinct_by: query.distinct_by && identifier(table, query.distinct_by),
    [order === "fusion" ? "rank" : "order_by"]: order,
    weights: order === "fusion" && query.text_weight && { text: weight() },
    snapshot: snapshotChoice(table, query.snapshot),
    clips: hasClips(query) && clipsPart(query),
    since: query.since && sincePart(table, query),
    join: query.join && joinPart(query.join),
    side_snapshots: fromLink(query.sides),
    reading: readingOf(query),
    now: query.now,
    exact: query.exact,
    select: [...query.select.map((column) => identifier(table, column)), ...listed(query.joined)],
    limit: PAGE_HITS,
  });
}

const readingOf = ({ reading, schema }) =>
  fromLink(reading) || (schema && { schema_id: Number(schema) });

/** A part of the page's address that holds JSON. Chats and mail cut long links. */
function fromLink(json) {
  try {
    return json && JSON.parse(json);
  } catch {
    const message = "it was cut short or changed, so ask for the whole link again";
    throw new Refusal({ code: "broken_link", message });
  }
}

function vectorPart(table, query) {
  const filters = (list) => (list.length > 1 ? list : list[0]);
  return present({
    column: identifier(table, query.vector_column || (table.index.vector[0]?.column ?? "")),
    values: isValues(query.vector) && parseValues(query.vector),
    prompt: query.prompt,
    image: query.image,
    like: filters(examplesOf(query)),
    unlike: filters(query.unlike),
    max_distance: query.max_distance && parseNumber("vector.max_distance", query.max_distance),
  });
}

function textPart(table, { text, text_column, any_word }) {
  const names = table.index.text.map(({ column }) => identifier(table, column));
  const words = { query: text, ...(any_word && { mode: "any" }) };
  if (text_column === ALL_TEXTS) return { columns: names, ...words };
  return { column: text_column ? identifier(table, text_column) : names[0], ...words };
}

function sincePart(table, { since, since_key }) {
  if (!since_key) throw mistake("since.key: name the columns that tell which rows are the same");
  return { snapshot: snapshotChoice(table, since), key: listed(since_key) };
}

/** Semicolons outside quotes part the steps. */
function clipsPart(query) {
  const { steps, within, clips_by, clips_order, vector } = query;
  const filters = steps.match(/(?:'[^']*'|"[^"]*"|[^;])+/g) ?? [];
  const trimmed = filters.map((step) => step.trim()).filter(Boolean);
  const source = query.prompt || query.image ? "vector.prompt" : "vector";
  const hasOneFilter = examplesOf(query).length === 1 && !isValues(vector) && query.unlike.length === 0;
  const rules = [
    [!clips_by, "clips.by: name the columns that a clip's rows share"],
    [!clips_order, "clips.order: name the column in which they follow each other"],
    [!steps && !hasVector(query), "clips.steps: give steps, or an example's rows under Similar to"],
    [steps && hasVector(query), `${source}: fill either this or Steps of a clip, but not both`],
    [steps && (trimmed.length < 2 || trimmed.length > 4), "clips.steps: give two to four, with semicolons between them"],
    [steps && !within, "clips.within: say how long a clip may be, such as 3s for a time or 90 for a number"],
    [!steps && !hasOneFilter, `${source}: clips need one filter under Similar to, which picks the example's rows`],
    [!steps && within, "clips.within: clear it, since each clip is as long as the example"],
    [query.max_distance, "vector.max_distance: clear it, since an example finds only the best clips"],
    [query.distinct_by, "distinct_by: choose “row”, since One clip per does this for clips"],
    [query.order, "order_by: choose the first, since clips have an order of their own"],
    [query.since, "since: clear it, since a new clip may have old rows"],
  ];
  const [, broken] = rules.find(([isBroken]) => isBroken) ?? [];
  if (broken) throw mistake(broken);
  return present({ by: listed(clips_by), order: clips_order, steps: steps && trimmed, within });
}

/** It is written as for `--join`. */
function joinPart(text) {
  const [, alias, table, key] = text.match(/^(.+?)=(.+?):(.+)$/) ?? [];
  if (!alias) throw mistake("join: write an alias, a table and its key, as in ep=robots.episodes:id");
  return { [alias.trim()]: { table: table.trim(), on: listed(key) } };
}

const listed = (names) => names.split(",").map((name) => name.trim()).filter(Boolean);

/** What is no known tag and looks like a date or a time of day is left to the node to read as a time. */
function snapshotChoice(table, text) {
  if (table.tags.some(({ name }) => name === text)) return { ref: text };
  if (/^-?\d{6,}$/.test(text)) return { exact: text };
  const isTime = /^\d+[-/.]\d+[-/.]\d+($|[ T])|\d:\d\d|^\d{8}T\d|\d.* \d{4}$/i.test(text);
  return isTime ? { as_of: text } : text && { ref: text };
}

function parseValues(json) {
  try {
    return JSON.parse(json);
  } catch {
    throw mistake("vector.values: a vector is a JSON array of numbers, such as [0.1, -0.4]");
  }
}

function parseNumber(part, text) {
  const number = Number(text.replace(",", "."));
  if (Number.isFinite(number)) return number;
  throw mistake(`${part}: give a number, such as 0.2`);
}

const mistake = (message) => new Refusal({ code: "bad_request", message });

const present = (parts) =>
  Object.fromEntries(Object.entries(parts).filter(([, value]) => value || value === 0));
