// Names each hit by a filter that picks it alone: by a key, so that the name outlasts a relabel and
// a compaction, or else by its place in the table.

import { equality, typeOf } from "./sql.js";

const KEY_TYPES = ["long", "int", "string", "uuid"];
const KEY_NAME = /(^|[\W_])(id|key|uuid|index|idx|number|uri|url|path)$/i;
const CAMEL_KEY_NAME = /[a-z](Id|ID|Key|Index)$/;
const MOST_GUESSES = 4;

/** The filter columns whose type suits a key. */
export const possibleParts = (table) =>
  table.index.filter.filter((column) => KEY_TYPES.includes(typeOf(table, column)));

/** The columns that the schema declares as its key, or else those that look most like one. */
export function keyParts(table) {
  if (isDeclared(table)) return table.key;
  const parts = possibleParts(table);
  const named = parts.filter((column) => KEY_NAME.test(column) || CAMEL_KEY_NAME.test(column));
  const typed = parts.filter((column) => ["long", "uuid"].includes(typeOf(table, column)));
  return [...new Set([...named, ...typed])].slice(0, MOST_GUESSES);
}

/**
 * A name for each of `hits`, whose rows hold the `keyParts`. A column that tells only some of them
 * from all other rows is a label and no key. `count` gives the number of rows that pass a filter.
 */
export async function namesOf(table, hits, count) {
  for (const key of hits.length > 0 ? possibleKeys(table) : []) {
    const name = ({ row }) => key.map((part) => equality(table, part, row[part])).join(" AND ");
    const names = hits.map(name);
    if (new Set(names).size === hits.length && (await count(names.join(" OR "))) === hits.length)
      return names;
  }
  const free = (name) => (typeOf(table, name) ? free(`_${name}`) : name);
  const place = ({ file, position }) =>
    `${equality(table, free("_file"), file)} AND ${free("_position")} = ${position}`;
  return hits.map(place);
}

function possibleKeys(table) {
  const parts = keyParts(table);
  if (isDeclared(table)) return [parts];
  const pairs = parts.flatMap((first, at) => parts.slice(at + 1).map((second) => [first, second]));
  return [...parts.map((part) => [part]), ...pairs, ...(parts.length > 2 ? [parts] : [])];
}

const isDeclared = ({ key, index }) =>
  key.length > 0 && key.every((column) => index.filter.includes(column));
