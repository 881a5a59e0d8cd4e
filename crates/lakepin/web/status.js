// The header: which tables the node serves, and how the chosen one is doing.

import { tableInAddress } from "./address.js";
import { listTables } from "./api.js";
import { bytes, counted, element, find } from "./dom.js";

const PERIOD_MS = 2000;
const SLOW_LAG_MS = 15_000;

let tables = [];
/** Why the node's last report is missing, if it is. */
let trouble;
let askedAt = 0;

/** Whether the latest report tells of a later moment than `time`. */
export const isReportedSince = (time) => askedAt > time;

/** The latest report on a table. Without a name, it is the first table. */
export const tableNamed = (name) =>
  name ? tables.find((table) => table.name === name) : tables[0];

/** Keeps the header fresh, and calls `onReport` after each of the node's reports. */
export async function followTables(onReport) {
  try {
    const now = performance.now();
    [tables, askedAt] = [await listTables(), now];
    trouble = undefined;
  } catch (error) {
    trouble = error;
  }
  setTimeout(followTables, PERIOD_MS, onReport);
  showStatus();
  if (!trouble) onReport();
}

export function showStatus() {
  const [picker, table] = [find("[name=table]"), tableNamed(tableInAddress())];
  if (document.activeElement !== picker)
    picker.replaceChildren(...tables.map(({ name }) => new Option(name, name)));
  picker.value = table?.name;
  const items = trouble ? [item(trouble.message, "bad")] : table ? describe(table) : [];
  find("#status").replaceChildren(...items);
}

function describe({ lag_ms, error, rows, segments, index_bytes, nodes }) {
  const isServed = lag_ms !== null;
  const lag = lag_ms ? `${(lag_ms / 1000).toFixed(1)} s behind` : "up to date";
  const health = error ? "bad" : !isServed || lag_ms > SLOW_LAG_MS ? "slow" : "good";
  return [
    item(error ?? (isServed ? lag : "not served yet"), health),
    item(counted(rows, "row")),
    item(`${counted(segments, "segment")}, ${bytes(index_bytes)}`),
    item(counted(nodes, "node")),
  ];
}

const item = (text, className) => element("li", className && { className }, text);
