// A query lives in the address's fragment. This file maps it to the form and to a request.

import { element, find, time } from "./dom.js";
import { identifier, typeOf } from "./sql.js";

const PAGE_HITS = 24;
const DEADLINE_MS = 20_000;
const USUAL_FACETS = 3;
const FIELDS = [
  "vector",
  "vector_column",
  "text",
  "text_column",
  "filter",
  "distinct_by",
  "order",
  "snapshot",
];
/** Other binary columns may be large, so they are fetched only when chosen. */
const PICTURE_NAME = /image|img|thumb|picture|photo|preview|frame|jpe?g|png|webp/i;
const OTHER_SNAPSHOT = "other";

const form = find("#query");
const fields = form.elements;
const snapshots = find("#snapshots");

snapshots.addEventListener("change", (event) => {
  const isOther = snapshots.value === OTHER_SNAPSHOT;
  fields.snapshot.hidden = !isOther;
  fields.snapshot.value = isOther ? "" : snapshots.value;
  if (!isOther) return;
  event.stopPropagation();
  fields.snapshot.focus();
});

/** The query in the address, with the defaults of `table`. */
export function fromAddress(table) {
  const given = new URLSearchParams(location.hash.slice(1));
  const list = (name) => given.has(name) && given.getAll(name).filter(Boolean);
  return {
    ...Object.fromEntries(FIELDS.map((name) => [name, given.get(name) ?? ""])),
    exact: given.has("exact"),
    select: list("select") || usualColumns(table),
    facets: list("facets") || usualFacets(table),
  };
}

export function toAddress(table, query) {
  const set = FIELDS.filter((name) => query[name]).map((name) => [name, query[name]]);
  const address = new URLSearchParams([["table", table.name], ...set]);
  if (query.exact) address.set("exact", "true");
  for (const [name, usual] of [
    ["select", usualColumns(table)],
    ["facets", usualFacets(table)],
  ]) {
    if (String(query[name]) === String(usual)) continue;
    for (const column of query[name].length ? query[name] : [""]) address.append(name, column);
  }
  return `#${address}`;
}

/** What the form says. The facets are not part of it. */
export function fromForm() {
  const values = new FormData(form);
  return {
    ...Object.fromEntries(FIELDS.map((name) => [name, values.get(name)?.trim() ?? ""])),
    exact: values.has("exact"),
    select: values.getAll("select"),
  };
}

export function toForm(table, query) {
  const { vector, text, filter } = table.index;
  const counts = { vector: vector.length, text: text.length, filter: filter.length };
  const needs = { ...counts, vectors: vector.length > 1, texts: text.length > 1 };
  for (const part of form.querySelectorAll("[data-needs]"))
    part.hidden = !needs[part.dataset.needs];

  const columns = (kind) => kind.map(({ column }, place) => [place ? column : "", column]);
  const single = filter.filter((column) => !typeOf(table, column)?.startsWith("list<"));
  const orders = single.flatMap((column) =>
    ["DESC", "ASC"].map((way) => [`${identifier(table, column)} ${way}`]),
  );
  const fusion = vector.length && text.length ? [["fusion", "fused vector and BM25"]] : [];
  offer(fields.vector_column, columns(vector));
  offer(fields.text_column, columns(text));
  offer(fields.distinct_by, [["", "row"], ...single.map((column) => [column])]);
  offer(fields.order, [["", "best match"], ...fusion, ...orders]);
  fields.filter.title = `Filter columns: ${filter.join(", ")}`;
  for (const name of FIELDS) fields[name].value = query[name];
  fields.exact.checked = query.exact;

  const choice = ({ name, type }) => {
    const box = {
      type: "checkbox",
      name: "select",
      value: name,
      checked: query.select.includes(name),
    };
    return element("label", {}, element("input", box), name, element("small", {}, type));
  };
  find("#columns").replaceChildren(...table.schema.map(choice));
  showSnapshots(table);
  form.hidden = false;
}

export function showSnapshots(table) {
  const recent = table.snapshots.map(({ id, committed_at }) => [
    id,
    `${time(committed_at)} · ${id}`,
  ]);
  const chosen = fields.snapshot.value;
  const isListed = !chosen || recent.some(([id]) => id === chosen);
  offer(snapshots, [["", "newest"], ...recent, [OTHER_SNAPSHOT, "a tag or another id…"]]);
  snapshots.value = isListed ? chosen : OTHER_SNAPSHOT;
  fields.snapshot.hidden = isListed;
}

export function toRequest(table, query) {
  const name = (column) => identifier(table, column);
  const { vector, text, filter, order, snapshot } = query;
  const target = vector.startsWith("[") ? { values: parseVector(vector) } : { like: vector };
  const request = {
    vector: vector && { column: name(vectorColumn(table, query)), ...target },
    text: text && { column: name(textColumn(table, query)), query: text },
    filter,
    distinct_by: query.distinct_by && name(query.distinct_by),
    [order === "fusion" ? "rank" : "order_by"]: order,
    snapshot: snapshot && { [/^-?\d{6,}$/.test(snapshot) ? "exact" : "ref"]: snapshot },
    exact: query.exact,
    select: query.select.map(name),
    facets: query.facets.length > 0 && query.facets.map(name),
    count: true,
    explain: true,
    limit: PAGE_HITS,
    deadline_ms: DEADLINE_MS,
  };
  return Object.fromEntries(Object.entries(request).filter(([, value]) => value));
}

export const vectorColumn = (table, query) =>
  query.vector_column || (table.index.vector[0]?.column ?? "");

export const textColumn = (table, query) =>
  query.text_column || (table.index.text[0]?.column ?? "");

function parseVector(json) {
  try {
    return JSON.parse(json);
  } catch {
    throw new Error("a vector is a JSON array of numbers, such as [0.1, -0.4]");
  }
}

function offer(select, options) {
  select.replaceChildren(...options.map(([value, label]) => new Option(label ?? value, value)));
}

function usualColumns(table) {
  const isShown = ({ name, type }) =>
    /\bbinary\b/.test(type) ? PICTURE_NAME.test(name) : !/^list<(float|double)>$/.test(type);
  return table.schema.filter(isShown).map(({ name }) => name);
}

function usualFacets(table) {
  const isLabel = (column) =>
    ["string", "boolean", "list<string>"].includes(typeOf(table, column)) &&
    !/(^|_)(id|key|uuid|uri|url|path)$/i.test(column) &&
    !table.index.text.some((text) => text.column === column);
  return table.index.filter.filter(isLabel).slice(0, USUAL_FACETS);
}
