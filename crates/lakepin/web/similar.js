// "More like this": how to name a hit's vector in a query.

import { search } from "./api.js";
import { vectorColumn } from "./form.js";
import { equality, identifier, typeOf } from "./sql.js";

const KEY_TYPES = ["long", "int", "string", "uuid"];

/**
 * A filter that picks only `hit`, which makes a short link. An Iceberg table need not have a key,
 * and then it is the vector itself. `request` is the one that found the hit.
 */
export async function exampleOf(table, query, request, hit) {
  const canBeKey = (column) => column in hit.row && KEY_TYPES.includes(typeOf(table, column));
  const parts = table.index.filter
    .filter(canBeKey)
    .map((column) => equality(table, column, hit.row[column]));
  const filters = parts.length > 1 ? [...parts, parts.join(" AND ")] : parts;
  for (const filter of filters) {
    const { count } = await search(table.name, {
      filter,
      snapshot: request.snapshot,
      count: true,
      limit: 0,
    });
    if (count === 1) return filter;
  }
  const column = vectorColumn(table, query);
  const again = {
    ...request,
    select: [identifier(table, column)],
    cursor: undefined,
    facets: undefined,
  };
  const { hits } = await search(table.name, again);
  const same = hits.find(({ file, position }) => file === hit.file && position === hit.position);
  if (!same?.row[column]) throw new Error(`that row has no ${column} to search by`);
  return JSON.stringify(same.row[column]);
}
