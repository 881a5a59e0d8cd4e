// Each filter column, and for the open ones the matching rows by value.

import { bar, element, find, number } from "./dom.js";
import { valueText } from "./hits.js";
import { causeOf } from "./problem.js";
import { dayOf, equality, identifier, onDay, typeOf } from "./sql.js";

const FIRST_VALUES = 8;
const MORE_VALUES = 50;

/** `change` searches again with some parts of the query replaced. `replace` records `result`. */
export function showFacets(result, change, replace) {
  const isOpen = (column) => result.query.facets.includes(column);
  const panel = (column) => {
    const values = element("div");
    const heading = element("button", { className: "heading", key: `facet ${column}` }, column);
    const show = () => {
      heading.ariaExpanded = isOpen(column);
      values.hidden = !isOpen(column);
      if (isOpen(column)) fill(values, result, column, change);
    };
    heading.onclick = () => {
      result.query = { ...result.query, facets: toggled(result.query.facets, column) };
      replace(result);
      show();
    };
    show();
    return element("section", {}, heading, values);
  };
  const { table } = result;
  // Clips cannot be counted by value.
  const countable = result.request.clips ? [] : table.index.filter;
  const columns = countable.filter((name) => !typeOf(table, name)?.startsWith("map<"));
  find("#facets").replaceChildren(...columns.toSorted((a, b) => isOpen(b) - isOpen(a)).map(panel));
}

/** Each facet is a request of its own, so one that is slow or too large costs no other. */
async function fill(holder, result, column, change) {
  const { table, request } = result;
  const isTime = /^timestamp/.test(typeOf(table, column) ?? "");
  const name = identifier(table, column);
  const facets = [isTime ? `date_trunc('day', ${name})` : name];
  const choice = ({ value, count, groups }) => ({
    label: isTime && value ? dayOf(value) : valueText(value),
    condition: isTime && value ? onDay(table, column, value) : equality(table, column, value),
    isNull: value === null,
    count,
    groups,
  });
  holder.replaceChildren(element("small", {}, "counting…"));
  try {
    const answer = await result.ask({ ...request, select: [], limit: 0, facets });
    const choices = Object.values(answer.facets)[0].map(choice);
    if (isTime) choices.sort((a, b) => a.isNull - b.isNull || b.label.localeCompare(a.label));
    holder.replaceChildren(...valueList(result.query, column, choices, change));
  } catch (error) {
    holder.replaceChildren(element("small", { className: "bad" }, causeOf(error)));
  }
}

function valueList(query, column, choices, change) {
  const largest = choices.reduce((most, { count }) => Math.max(most, count), 0);
  const row = ({ label, condition, isNull, count, groups }) => {
    const properties = {
      className: "value",
      title: groups
        ? `${number(count)} rows, ${number(groups)} values of ${query.distinct_by}`
        : label,
      ariaPressed: query.where.includes(condition),
      onclick: () => {
        // The values are counted again, and until then focus waits on their heading.
        list.closest("section").firstChild.focus({ preventScroll: true });
        change({ where: toggled(query.where, condition) });
      },
    };
    return element(
      "button",
      properties,
      bar([0, count / largest]),
      element("span", { className: isNull ? "null" : "" }, label),
      element("small", {}, groups ? `${number(count)} in ${number(groups)}` : number(count)),
    );
  };
  const list = element("div");
  const finder = element("input", { type: "search", placeholder: "find a value" });
  finder.ariaLabel = `Find a value of ${column}`;
  const show = (limit) => {
    const wanted = finder.value.trim().toLowerCase();
    const found = choices.filter(({ label }) => label.toLowerCase().includes(wanted));
    const showMore = () => (show(limit + MORE_VALUES), list.children[limit].focus());
    const label = `and ${number(found.length - limit)} more…`;
    const more = element("button", { className: "more", onclick: showMore }, label);
    list.replaceChildren(
      ...found.slice(0, limit).map(row),
      ...(found.length > limit ? [more] : []),
    );
    if (found.length === 0) list.append(element("small", {}, "no values"));
  };
  finder.oninput = () => show(FIRST_VALUES);
  show(FIRST_VALUES);
  return choices.length > FIRST_VALUES ? [finder, list] : [list];
}

const toggled = (list, item) =>
  list.includes(item) ? list.filter((other) => other !== item) : [...list, item];
