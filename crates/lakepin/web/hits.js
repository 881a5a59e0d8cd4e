// A hit as a card: its pictures, its text with the query's words marked, and its other fields.

import { bytes, element } from "./dom.js";
import { marksOf, toggleMark } from "./marks.js";
import { hasVector, textColumns, vectorColumn } from "./request.js";
import { typeOf } from "./sql.js";
import { videoIn, webAddress } from "./video.js";
import { marked } from "./words.js";

/** How each format's first bytes read in base64. SVG is left out, since it is a document. */
const PICTURE_FORMATS = { iVBORw0KGgo: "png", "/9j/": "jpeg", R0lGOD: "gif", UklGR: "webp" };
/** On an older snapshot, the name of a binary column may stand for text. */
const isBase64 = (value) => typeof value === "string" && /^[\w+/]+=*$/.test(value);
const SHARP_BELOW_PIXELS = 128;
const MAX_FIELD_CHARS = 2000;
/** For each kind of score, its label and its meaning. */
const SCORES = {
  cosine: ["distance", "Cosine distance, 1 − cos. Lower is nearer."],
  l2: ["distance", "Squared Euclidean distance. Lower is nearer."],
  dot: ["distance", "The negative inner product. Lower is nearer."],
  fusion: ["fused", "Reciprocal rank fusion of similarity and words. Higher is better."],
  text: ["BM25", "How well the words match. Higher is better."],
};
const NEW_TAB = { target: "_blank", rel: "noopener noreferrer" };

/**
 * `actions.similar` takes the hit to search by. `actions.marked` is called when a mark changes, and
 * `actions.applyMarks` searches with the marks.
 */
export function card(result, hit, actions) {
  const { table, query } = result;
  const shown = pictures(table, hit.row);
  const [texts, others] = [[], []];
  for (const [column, value] of Object.entries(hit.row).filter(([name]) => !shown.has(name))) {
    const searched = textColumns(table, query).find((text) => text.column === column);
    if (value && table.index.text.some((text) => text.column === column)) {
      for (const text of [value].flat().filter(Boolean)) {
        const parts = searched ? marked(text, query, searched) : text;
        texts.push(element("p", { title: column, dir: "auto" }, parts));
      }
    } else {
      const isBytes = typeOf(table, column) === "binary" && isBase64(value);
      others.push(field(column, isBytes ? bytes(Math.floor(value.replaceAll("=", "").length * 0.75)) : value));
    }
  }
  const video = videoIn(table, hit.row);
  const play =
    video && element("a", { href: video.address, className: "play", ...NEW_TAB }, video.label);
  return element(
    "li",
    { className: "hit", tabIndex: -1 },
    shown.size > 0 && element("figure", {}, ...shown.values()),
    texts,
    element("dl", {}, others),
    element(
      "footer",
      { title: `row ${hit.position} of ${hit.file}` },
      hit.score !== null && score(result, hit),
      hit.clip && element("span", { className: "score" }, `${hit.clip.start} to ${hit.clip.end}`),
      play,
      result.takesExamples && buttons(result, hit, actions),
    ),
  );
}

/** The pictures in a row, by column. */
export function pictures(table, row) {
  const found = Object.entries(row)
    .filter(([column]) => /\bbinary\b/.test(typeOf(table, column) ?? ""))
    .map(([column, value]) => [column, asPicture(column, value?.bytes ?? value)]);
  return new Map(found.filter(([, picture]) => picture));
}

/** A value as JSON writes it, but with bare strings, and with `BigInt`s. */
export function valueText(value) {
  if (value === "") return '""';
  if (value === null || typeof value !== "object") return String(value);
  if (Array.isArray(value)) return `[${value.map(valueText).join(", ")}]`;
  return `{${Object.entries(value)
    .map(([name, part]) => `${name}: ${valueText(part)}`)
    .join(", ")}}`;
}

function score({ table, query }, hit) {
  const kind = hasVector(query) ? query.order || vectorColumn(table, query).metric : "text";
  const [label, meaning] = SCORES[kind];
  const title = `${meaning} Exactly ${hit.score}.`;
  return element(
    "span",
    { className: "score", title },
    `${label} ${Number(hit.score).toPrecision(3)}`,
  );
}

function buttons(result, hit, actions) {
  const [{ table }, name] = [result, result.nameOf(hit)];
  const toggle = (kind, label) => {
    const onclick = () => (toggleMark(table, name, kind), show(), actions.marked());
    return element("button", { className: kind, onclick }, label);
  };
  const toggles = [toggle("like", "Like"), toggle("unlike", "Unlike")];
  // It spares the keyboard the way past all other hits, and shows only while it has the focus.
  const shortcut = { className: "shortcut primary", onclick: actions.applyMarks };
  const apply = element("button", shortcut, "Search with the marked hits");
  const show = () => {
    const mark = marksOf(table).get(name);
    toggles.forEach((it) => (it.ariaPressed = mark === it.className));
    apply.hidden = !mark;
  };
  show();
  const similar = element("button", { onclick: () => actions.similar(hit) }, "More like this");
  return element("div", {}, similar, toggles, apply);
}

function field(column, value) {
  const whole = valueText(value);
  const text = whole.length > MAX_FIELD_CHARS ? `${whole.slice(0, MAX_FIELD_CHARS)}…` : whole;
  const link = webAddress(value) && element("a", { href: value, ...NEW_TAB }, text);
  const className = value === null ? "null" : /^[a-z][a-z0-9]*:\/\//i.test(text) ? "address" : "";
  return element(
    "div",
    {},
    element("dt", {}, column),
    element("dd", { title: text, className }, link || text),
  );
}

function asPicture(column, base64) {
  const found = Object.entries(PICTURE_FORMATS).find(([start]) => base64?.startsWith?.(start));
  if (!found) return null;
  const picture = element("img", { alt: column, src: `data:image/${found[1]};base64,${base64}` });
  picture.onload = () =>
    picture.classList.toggle("sharp", picture.naturalWidth < SHARP_BELOW_PIXELS);
  return picture;
}
