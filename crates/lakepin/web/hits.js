// A hit as a card: its pictures, its text with the query's words marked, and its other fields.

import { bytes, element } from "./dom.js";
import { textColumn } from "./form.js";
import { typeOf } from "./sql.js";
import { marked } from "./words.js";

/** How each format's first bytes read in base64. SVG is left out, since it is a document. */
const PICTURE_FORMATS = { iVBORw0KGgo: "png", "/9j/": "jpeg", R0lGOD: "gif", UklGR: "webp" };
const SHARP_BELOW_PIXELS = 128;
const MAX_FIELD_CHARS = 2000;

/** `onSimilar` takes the hit whose "More like this" was pressed. */
export function cards(table, query, hits, onSimilar) {
  const searched = table.index.text.find(({ column }) => column === textColumn(table, query));
  return hits.map((hit) => {
    const [pictures, texts, others] = [[], [], []];
    for (const [column, value] of Object.entries(hit.row)) {
      const type = typeOf(table, column) ?? "";
      const picture = /\bbinary\b/.test(type) && asPicture(column, value?.bytes ?? value);
      if (picture) {
        pictures.push(picture);
      } else if (value && table.index.text.some((text) => text.column === column)) {
        const parts = column === searched?.column ? marked(value, query.text, searched) : value;
        texts.push(element("p", { title: column, dir: "auto" }, parts));
      } else {
        others.push(field(column, type === "binary" && value ? bytes(atob(value).length) : value));
      }
    }
    const score =
      hit.score !== null &&
      element("span", { className: "score", title: `score ${hit.score}` }, hit.score.toFixed(4));
    const similar =
      table.index.vector.length > 0 &&
      element("button", { onclick: () => onSimilar(hit) }, "More like this");
    return element(
      "li",
      { className: "hit" },
      pictures.length > 0 && element("figure", {}, pictures),
      texts,
      element("dl", {}, others),
      element("footer", { title: `row ${hit.position} of ${hit.file}` }, score, similar),
    );
  });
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

function field(column, value) {
  const whole = valueText(value);
  const text = whole.length > MAX_FIELD_CHARS ? `${whole.slice(0, MAX_FIELD_CHARS)}…` : whole;
  const shown = element("dd", { title: text, className: value === null ? "null" : "" }, text);
  return element("div", {}, element("dt", {}, column), shown);
}

function asPicture(column, base64) {
  const found = Object.entries(PICTURE_FORMATS).find(([start]) => base64?.startsWith?.(start));
  if (!found) return null;
  const picture = element("img", { alt: column, src: `data:image/${found[1]};base64,${base64}` });
  picture.onload = () =>
    picture.classList.toggle("sharp", picture.naturalWidth < SHARP_BELOW_PIXELS);
  return picture;
}
