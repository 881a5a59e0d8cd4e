// What clicks have added to the query: examples, counter-examples and facet values.

import { element, find } from "./dom.js";
import { pictures } from "./hits.js";
import { NO_VECTOR, examplesOf, hasVector } from "./request.js";

/** `change` searches again with some parts of the query replaced. */
export function showChosen(query, change) {
  const chip = (kind, label) => (filter) => {
    const rest = { [kind]: query[kind].filter((other) => other !== filter) };
    if (kind === "like" && filter === query.vector) rest.vector = "";
    if (!hasVector({ ...query, ...rest })) Object.assign(rest, { unlike: [], max_distance: "" });
    const remove = {
      type: "button",
      key: `remove ${filter}`,
      ariaLabel: `Remove ${filter}`,
      onclick: () => change(rest),
    };
    const parts = [element("small", {}, label), element("code", {}, filter)];
    const example = kind !== "where" && filter;
    return element("li", { className: kind, example }, parts, element("button", remove, "×"));
  };
  const examples = examplesOf(query);
  find("#chosen").replaceChildren(
    ...(query.image ? [pictureChip(query.image, change)] : []),
    ...examples.map(chip("like", "like")),
    ...query.unlike.map(chip("unlike", "unlike")),
    ...query.where.map(chip("where", "only")),
  );
}

function pictureChip(src, change) {
  const onclick = () => change({ ...NO_VECTOR, max_distance: "" });
  const remove = element("button", { type: "button", ariaLabel: "Remove the picture", onclick }, "×");
  // A link may hold any text here.
  const picture = src.startsWith("data:image/") && element("img", { src, alt: "Your picture" });
  return element("li", { className: "like" }, picture, element("small", {}, "like"), remove);
}

/** Adds each example's picture and text, as they are in the result's snapshot. */
export function showExamples(result) {
  const { table, request } = result;
  const show = async (chip) => {
    const { hits } = await result.ask({ filter: chip.example, select: request.select, limit: 1 });
    const row = hits[0]?.row ?? {};
    const text = table.index.text.map(({ column }) => row[column]).find(Boolean);
    chip.prepend(...pictures(table, row).values().take(1));
    if (text) chip.lastChild.before(element("q", { title: text, dir: "auto" }, text));
  };
  // A chip without its picture still says which row it is.
  for (const chip of find("#chosen").children) if (chip.example) show(chip).catch(console.warn);
}
