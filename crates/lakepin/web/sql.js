// Writes the names and conditions that the page adds to a request.

const KEYWORDS = new Set(
  `all and any array as asc between case cast check column current_date current_time
  current_timestamp date default desc distinct else end exists false from group in interval is like
  limit localtime localtimestamp not null offset on or order select some table then time timestamp
  to true user when where`.split(/\s+/),
);

const isPlain = (name) => /^[a-z_][a-z0-9_]*$/.test(name) && !KEYWORDS.has(name);

const quoted = (name) => (isPlain(name) ? name : `"${name.replaceAll('"', '""')}"`);

export const typeOf = (table, column) =>
  [...table.schema, ...table.nested, ...(table.joined ?? [])].find(({ name }) => name === column)?.type;

/** A dot may be part of a column's own name, or lead into a struct. */
export function identifier(table, column) {
  const top = table.schema.find(({ name }) => column.startsWith(`${name}.`));
  if (!top || table.schema.some(({ name }) => name === column)) return quoted(column);
  return [top.name, ...column.slice(top.name.length + 1).split(".")].map(quoted).join(".");
}

/** The condition that `column` is `value`, or holds it if it is a list. */
export function equality(table, column, value) {
  const name = identifier(table, column);
  if (value === null) return `${name} IS NULL`;
  const type = typeOf(table, column) ?? "";
  const literal = literalOf(value, type);
  if (type.startsWith("list<")) return `list_contains(${name}, ${literal})`;
  if (typeof value === "boolean") return value ? name : `NOT ${name}`;
  return `${name} = ${literal}`;
}

/** Quoted text takes the column's type, where a number with an exponent would be a double. */
function literalOf(value, type) {
  const hex = (byte) => byte.charCodeAt().toString(16).padStart(2, "0");
  if (/^(list<)?(binary|fixed)/.test(type)) return `x'${[...atob(value)].map(hex).join("")}'`;
  const text = /^(list<)?(date|timestamp)/.test(type) ? value.replace(/^\+/, "") : String(value);
  const isQuoted = typeof value === "string" || (typeof value === "number" && text.includes("e"));
  return isQuoted ? `'${text.replaceAll("'", "''")}'` : text;
}

/** The day of an ISO 8601 time that was truncated to it. Only an infinite time stays past midnight. */
export function dayOf(start) {
  const [day, time] = start.split("T");
  if (!/[1-9]/.test(time)) return day;
  return parseInt(day) < 1970 ? "-infinity" : "infinity";
}

/** The condition that a timestamp falls on the day that starts at `start`. */
export function onDay(table, column, start) {
  return `${identifier(table, column)}::DATE = DATE ${literalOf(dayOf(start), "date")}`;
}

/** A typed filter and some conditions, all of which must hold. The filter may end in a comment. */
export function allOf(filter, conditions) {
  if (!filter || conditions.length === 0) return filter || conditions.join(" AND ");
  const typed = filter.replace(/;$/, "") + (filter.includes("--") ? "\n" : "");
  return [/or\b/i.test(typed) ? `(${typed})` : typed, ...conditions].join(" AND ");
}
