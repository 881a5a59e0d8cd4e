// Saves a result's hits as a file: those on show, and then the next ones of the same ranking.

import { counted, element, find, number } from "./dom.js";
import { possibleParts } from "./names.js";
import { causeOf } from "./problem.js";
import { examplesOf } from "./request.js";
import { typeOf } from "./sql.js";

/** The browser holds the whole file in memory. */
const MAX_HITS = 100_000;
const PAGE_HITS = 1000;
/** JSON has strings for some of their values, which are no text. */
const NUMERIC_TYPE = /^(decimal|float|double|date|time)/;
const BINARY_TYPE = /^(binary|fixed)/;

const dialog = find("#downloading");
const form = dialog.querySelector("form");
const status = dialog.querySelector("output");

export function offerDownload(result) {
  const { table, query, snapshot, reachable } = result;
  const examples = examplesOf(query).length + query.unlike.length;
  const formats = formatsFor(result);
  const { hits, format } = form.elements;
  hits.max = Math.min(reachable, MAX_HITS);
  hits.value = hits.max;
  format.replaceChildren(...formats.map(({ label }) => new Option(label)));
  dialog.querySelector("p").textContent =
    `The file starts with the ${counted(result.hits.length, "hit")} on show, and goes on in the ` +
    `same ranking and snapshot, up to ${number(+hits.max)}.` +
    (result.request.vector && !result.request.exact
      ? " The search is approximate, so later hits may come in another order than on this page."
      : "") +
    (examples > 0 ? ` It leaves out the ${counted(examples, "example")} that you search by.` : "") +
    (reachable > MAX_HITS ? " For more, use Copy as Python." : "");
  status.value = "";

  let running = new AbortController();
  dialog.onclose = () => running.abort();
  form.onsubmit = async (event) => {
    if (event.submitter.formMethod === "dialog") return;
    event.preventDefault();
    running.abort();
    const { signal } = (running = new AbortController());
    const { suffix, header = "", line } = formats[format.selectedIndex];
    try {
      const lines = await linesOf(result, hits.valueAsNumber, line, signal);
      save(`${table.name}-${snapshot.id}${suffix}`, [header, ...lines]);
      find("#notice").textContent = `Downloaded ${counted(lines.length, "hit")}.`;
      dialog.close();
    } catch (error) {
      if (!signal.aborted) status.value = `Nothing was saved: ${causeOf(error)}`;
    }
  };
  dialog.showModal();
}

async function linesOf(result, wanted, line, signal) {
  const lines = result.hits.slice(0, wanted).map(line);
  let { next_cursor, truncated } = result;
  while (lines.length < wanted && next_cursor) {
    status.value = `Fetched ${number(lines.length)} of ${number(wanted)}…`;
    const page = await result.pageAt(
      next_cursor,
      Math.min(PAGE_HITS, wanted - lines.length),
      signal,
    );
    lines.push(...page.hits.map(line));
    ({ next_cursor, truncated } = page);
  }
  if (lines.length < wanted && truncated)
    throw new Error(`the ranking ends after ${counted(lines.length, "hit")}`);
  return lines;
}

/** CSV and JSON Lines have the columns that `lakepin search` writes. */
function formatsFor({ table, hits: [first] }) {
  const columns = Object.keys(first.row);
  const free = (name) => (columns.includes(name) ? free(`_${name}`) : name);
  const csvLine = (cells) => `${cells.join(",")}\n`;
  const cellOf = (row, column) => csvCell(row[column], typeOf(table, column));
  const shown = possibleParts(table).filter((column) => columns.includes(column));
  const keys = shown.map((column) => ({
    label: `only ${column}, one a line`,
    suffix: `-${column}.csv`,
    line: ({ row }) => csvLine([cellOf(row, column)]),
  }));
  return [
    {
      label: "CSV",
      suffix: ".csv",
      header: csvLine([...columns, ...["_score", "_file", "_position"].map(free)].map(textCell)),
      line: ({ row, score, file, position }) =>
        csvLine([...columns.map((it) => cellOf(row, it)), score ?? "", textCell(file), position]),
    },
    { label: "JSON Lines", suffix: ".jsonl", line: (hit) => `${toJson(hit)}\n` },
    ...keys,
  ];
}

function csvCell(value, type) {
  if (value === null) return "";
  if (BINARY_TYPE.test(type) && typeof value === "string") return textCell(escaped(atob(value)));
  if (NUMERIC_TYPE.test(type) || !["string", "object"].includes(typeof value)) return String(value);
  return textCell(typeof value === "string" ? value : toJson(value));
}

/** As a filter or DuckDB reads a binary value from text. Base64 would be read as other bytes. */
function escaped(bytes) {
  const hex = (byte) => byte.charCodeAt().toString(16).toUpperCase().padStart(2, "0");
  return bytes.replace(/[^!-~]|[\\'",]/g, (byte) => `\\x${hex(byte)}`);
}

/** Text that a spreadsheet would run as a formula gains a leading apostrophe. */
function textCell(text) {
  const isFormula = /^[=+\-@\t\r]/.test(text);
  return `"${isFormula ? "'" : ""}${text.replaceAll('"', '""')}"`;
}

const toJson = (value) =>
  JSON.stringify(value, (_key, part) => (typeof part === "bigint" ? JSON.rawJSON(part) : part));

function save(name, parts) {
  const href = URL.createObjectURL(new Blob(parts));
  element("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}
