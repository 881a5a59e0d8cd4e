// Saves a result's hits as a file: those on show, and then the next ones of the same ranking.

import { AS_CELLS, AS_WRITTEN } from "./api.js";
import { counted, element, find, number } from "./dom.js";
import { possibleParts } from "./names.js";
import { causeOf } from "./problem.js";
import { examplesOf } from "./request.js";
import { identifier } from "./sql.js";

/** The browser holds the whole file in memory. */
const MAX_HITS = 100_000;

const dialog = find("#downloading");
const form = dialog.querySelector("form");
const status = dialog.querySelector("output");

export function offerDownload(result) {
  const { table, query, snapshot, total, reachable } = result;
  const examples = examplesOf(query).length + query.unlike.length;
  const formats = formatsFor(result);
  const { hits, format } = form.elements;
  hits.max = Math.min(reachable, MAX_HITS);
  hits.value = hits.max;
  format.replaceChildren(...formats.map(({ label }) => new Option(label)));
  dialog.querySelector("p").textContent =
    `The file starts with the ${counted(result.hits.length, "hit")} on show, and goes on in the ` +
    `same ranking and snapshot, up to ${number(+hits.max)}${total ? "" : " if it has so many"}.` +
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
    const chosen = formats[format.selectedIndex];
    try {
      const { header, lines } = await linesOf(result, hits.valueAsNumber, chosen, signal);
      save(`${table.name}-${snapshot.id}${chosen.suffix}`, [header, ...lines]);
      find("#notice").textContent = `Downloaded ${counted(lines.length, "hit")}.`;
      dialog.close();
    } catch (error) {
      if (!signal.aborted) status.value = `Nothing was saved: ${causeOf(error)}`;
    }
  };
  dialog.showModal();
}

async function linesOf(result, wanted, format, signal) {
  const lines = [];
  let page;
  for await (page of result.again(wanted, format, signal)) {
    lines.push(...page.hits.map((hit) => `${format.line(hit)}\n`));
    status.value = `Fetched ${number(lines.length)} of ${number(wanted)}…`;
  }
  if (lines.length < wanted && page.truncated)
    throw new Error(`the ranking ends after ${counted(lines.length, "hit")}`);
  return { header: format.hasHeader ? `${page.header.join(",")}\n` : "", lines };
}

/** The node spells each cell, as it does for `lakepin search`, since only it knows the types. */
function formatsFor({ table, query }) {
  const shown = possibleParts(table).filter((column) => query.select.includes(column));
  const keys = shown.map((column) => ({
    label: `only ${column}, one a line`,
    suffix: `-${column}.csv`,
    form: AS_CELLS,
    select: [identifier(table, column)],
    line: ({ row }) => row[0],
  }));
  const csvLine = ({ row }) => row.join(",");
  return [
    { label: "CSV", suffix: ".csv", form: AS_CELLS, hasHeader: true, line: csvLine },
    { label: "JSON Lines", suffix: ".jsonl", form: AS_WRITTEN, line: (hit) => JSON.stringify(hit) },
    ...keys,
  ];
}

function save(name, parts) {
  const href = URL.createObjectURL(new Blob(parts));
  element("a", { href, download: name }).click();
  URL.revokeObjectURL(href);
}
