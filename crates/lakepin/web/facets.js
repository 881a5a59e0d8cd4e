// Each filter column, and for the open ones the matching rows by value.

import { bar, element, number } from "./dom.js";
import { valueText } from "./hits.js";
import { and, equality, identifier } from "./sql.js";

const SHOWN_VALUES = 8;

/** `change` takes the parts of the query that a click replaces. */
export function facetPanels(table, query, facets, change) {
  const panel = (column) => {
    const isOpen = query.facets.includes(column);
    const toggled = isOpen
      ? query.facets.filter((open) => open !== column)
      : [...query.facets, column];
    const heading = {
      className: "heading",
      ariaExpanded: isOpen,
      onclick: () => change({ facets: toggled }),
    };
    const values = facets?.[column] ?? facets?.[identifier(table, column)] ?? [];
    const row = ({ value, count }) =>
      element(
        "button",
        {
          className: "value",
          onclick: () => change({ filter: and(query.filter, equality(table, column, value)) }),
        },
        bar(count / values[0].count),
        element("span", { className: value === null ? "null" : "" }, valueText(value)),
        element("small", {}, number(count)),
      );
    const more =
      values.length > SHOWN_VALUES &&
      element("small", {}, `and ${number(values.length - SHOWN_VALUES)} more`);
    return element(
      "section",
      {},
      element("button", heading, column),
      values.slice(0, SHOWN_VALUES).map(row),
      more,
    );
  };
  const isCounted = (column) => query.facets.includes(column);
  return table.index.filter.toSorted((a, b) => isCounted(b) - isCounted(a)).map(panel);
}
