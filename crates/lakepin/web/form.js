// The form that a query is typed into.

import { FIELDS, FLAGS, UNHELD } from "./address.js";
import { element, find, time } from "./dom.js";
import { ALL_TEXTS, NO_VECTOR, hasClips, hasVector } from "./request.js";
import { identifier, typeOf } from "./sql.js";
import { typedBeforeSignIn } from "./token.js";

const OTHER_SNAPSHOT = "other";

const form = find("#query");
const fields = form.elements;
const boxes = FIELDS.map((name) => fields[name]).filter(({ type }) => type === "text");
const columnMenu = find("#columns").parentElement;
const snapshots = find("#snapshots");
/** The table and the query that the form was last filled from. */
let filled;

snapshots.addEventListener("change", (event) => {
  const isOther = snapshots.value === OTHER_SNAPSHOT;
  fields.snapshot.hidden = !isOther;
  fields.snapshot.value = isOther ? "" : snapshots.value;
  if (!isOther) return;
  event.stopPropagation();
  fields.snapshot.focus();
});
for (const box of [fields.prompt, fields.vector, fields.text])
  box.addEventListener("input", offerOrders);
columnMenu.onkeydown = ({ key }) => {
  if (key !== "Escape") return;
  columnMenu.open = false;
  columnMenu.querySelector("summary").focus();
};
form.addEventListener("focusout", showUnsent);

/** The query that the form holds now. It names no snapshot but the chosen one. */
export function fromForm() {
  const values = new FormData(form);
  const query = {
    ...filled.query,
    ...Object.fromEntries(FIELDS.map((name) => [name, values.get(name)?.trim() ?? ""])),
    ...Object.fromEntries(FLAGS.map((name) => [name, values.has(name)])),
    select: values.getAll("select"),
    ...UNHELD,
  };
  // A tag keeps the index of its time, so what a link says of that holds while the tag is chosen.
  const { snapshot, index, reading } = filled.query;
  const isTag = filled.table.tags.some(({ name }) => name === snapshot);
  const linked = index && isTag && query.snapshot === snapshot && { index, reading };
  return { table: filled.table, query: { ...query, ...linked, ...displaced(query) } };
}

/** A vector has one source. So a new sentence ends a search by examples, and a new example one by a sentence. */
function displaced(query) {
  const isNew = (name) => query[name] && query[name] !== filled.query[name];
  if (isNew("prompt") && !isNew("vector")) return { ...NO_VECTOR, prompt: query.prompt };
  if (isNew("vector") && !isNew("prompt")) return { prompt: "", image: "" };
}

export function toForm(table, query) {
  const unsent = unsentTexts(table, query);
  filled = { table, query };
  const { vector, text, filter } = table.index;
  const counts = { vector: vector.length, text: text.length, filter: filter.length };
  const encoder = query.prompt || vector.some((column) => column.encoder);
  const needs = { ...counts, encoder, vectors: vector.length > 1, texts: text.length > 1 };
  for (const part of form.querySelectorAll("[data-needs]"))
    part.hidden = !needs[part.dataset.needs];

  const columns = (kind) => kind.map(({ column }, at) => option(at ? column : "", column));
  fields.vector_column.replaceChildren(...columns(vector));
  fields.text_column.replaceChildren(...columns(text), option(ALL_TEXTS, "all of them"));
  const groups = singleValued(table).map((column) => option(column));
  fields.distinct_by.replaceChildren(option("", "row"), ...groups);
  fields.filter.title = `Filter columns: ${filter.join(", ")}`;
  fields.vector.title = encoder ? "" : "To search by a sentence or a picture, the nodes need an encoder.";
  for (const name of FIELDS) fields[name].value = query[name];
  for (const name of FLAGS) fields[name].checked = query[name];
  find("#further").open ||= Boolean(query.since || query.since_key || query.join || query.joined);
  find("#clips").open ||= hasClips(query);
  offerOrders();
  for (const [box, text] of unsent) box.value = text;
  showUnsent();

  const choice = ({ name, type }) => {
    const box = { type: "checkbox", name: "select", value: name, key: `select ${name}` };
    const input = element("input", { ...box, checked: query.select.includes(name) });
    return element("label", {}, input, name, element("small", {}, type));
  };
  find("#columns").replaceChildren(...table.schema.map(choice));
  offerSnapshots(table);
  form.hidden = false;
}

/** The boxes whose text was typed since the last search and is not in the `next`, with that text. */
function unsentTexts(table, next) {
  if (!filled) return typedBeforeSignIn.map(([name, text]) => [fields[name], text]);
  if (table.name !== filled.table.name) return [];
  const isUnsent = (box) => [filled.query, next].every((it) => it[box.name] !== box.value.trim());
  return boxes.filter(isUnsent).map((box) => [box, box.value]);
}

function showUnsent() {
  for (const box of boxes)
    box.classList.toggle("unsent", box.value.trim() !== filled.query[box.name]);
  find("#unsent").hidden = !form.querySelector(".unsent");
}

/** Keeps the list of snapshots fresh, unless the user is choosing from it. */
export function refreshSnapshots(table) {
  const isChoosing = [snapshots, fields.snapshot].includes(document.activeElement);
  if (table.name !== filled?.table.name || isChoosing) return;
  // An empty box stands for the newest snapshot, which is true only once that is searched.
  fields.snapshot.value ||= filled.query.snapshot;
  offerSnapshots(table);
  showUnsent();
}

function offerSnapshots(table) {
  const tags = (table.tags ?? []).map(({ name }) => option(name));
  const recent = table.snapshots.map(({ id, committed_at }) =>
    option(id, `${time(committed_at)} · ${id}`),
  );
  const group = (label, options) =>
    options.length ? [element("optgroup", { label }, options)] : [];
  snapshots.replaceChildren(
    option("", "newest"),
    ...group("Tags", tags),
    ...group("Recent snapshots", recent),
    // It takes the focus, so the arrow keys must come to it last.
    option(OTHER_SNAPSHOT, "another id or tag, or a time…"),
  );
  const chosen = fields.snapshot.value;
  const isListed = !chosen || [...tags, ...recent].some(({ value }) => value === chosen);
  snapshots.value = isListed ? chosen : OTHER_SNAPSHOT;
  fields.snapshot.hidden = isListed;
}

/**
 * Offers only the orders that go with what is typed: a vector leaves no room for a column. The one
 * that was searched comes back as soon as it fits again.
 */
function offerOrders() {
  const chosen = filled.query.order;
  const { table, query } = fromForm();
  const byColumn = singleValued(table).flatMap((column) => [
    option(`${identifier(table, column)} DESC`, `${column}, descending`),
    option(`${identifier(table, column)} ASC`, `${column}, ascending`),
  ]);
  const fused = query.text ? [option("fusion", "fused with BM25")] : [];
  const others = hasVector(query) ? fused : byColumn;
  const usual = hasVector(query) ? "most similar" : query.text ? "best match" : "as stored";
  fields.order.replaceChildren(option("", usual), ...others);
  fields.order.value = others.some(({ value }) => value === chosen) ? chosen : "";
  fields.text_weight.parentElement.hidden = fields.order.value !== "fusion";
}

const singleValued = (table) =>
  table.index.filter.filter((column) => !/^(list|map)</.test(typeOf(table, column) ?? ""));

const option = (value, label = value) => new Option(label, value);
