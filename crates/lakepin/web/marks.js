// The hits that the user has marked, by name. Each table's marks last as long as the tab, until
// they are used or cleared.

const slot = (table) => `marks of ${table.name}`;

/** Each marked hit's name, with `like` or `unlike`. */
export const marksOf = (table) => new Map(JSON.parse(sessionStorage.getItem(slot(table))));

/** The names that are marked as `kind`. */
export const markedAs = (table, kind) =>
  [...marksOf(table)].filter(([, mark]) => mark === kind).map(([name]) => name);

export function toggleMark(table, name, kind) {
  const marks = marksOf(table);
  if (marks.get(name) === kind) marks.delete(name);
  else marks.set(name, kind);
  sessionStorage.setItem(slot(table), JSON.stringify([...marks]));
}

export const clearMarks = (table) => sessionStorage.removeItem(slot(table));
