// The page's flow. Every action changes the address, and each new address runs its query, so that
// links, Back and Reload all work alike.

import { asCurl, listTables, search } from "./api.js";
import { bytes, counted, element, find, number, time } from "./dom.js";
import { showExplain } from "./explain.js";
import { facetPanels } from "./facets.js";
import { fromAddress, fromForm, showSnapshots, toAddress, toForm, toRequest } from "./form.js";
import { cards } from "./hits.js";
import { exampleOf } from "./similar.js";

const STATUS_PERIOD_MS = 2000;
const SLOW_LAG_MS = 15_000;
const COPIED_MS = 1500;

const tablePicker = find("[name=table]");
let tables = [];
/** The query on show: its table, its request and the last page of its answer. */
let shown;
let running = new AbortController();

const chosenTable = () => {
  const name = new URLSearchParams(location.hash.slice(1)).get("table");
  return name ? tables.find((table) => table.name === name) : tables[0];
};

/** Runs `action` in place of any other, and shows why if it fails. */
async function attempt(action) {
  running.abort();
  const { signal } = (running = new AbortController());
  document.body.ariaBusy = true;
  showProblem();
  try {
    await action(signal);
  } catch (error) {
    if (!signal.aborted) showProblem(error);
  }
  if (!signal.aborted) document.body.ariaBusy = false;
}

function change(parts) {
  const { table, query } = shown;
  const address = toAddress(table, { ...query, ...fromForm(), ...parts });
  if (address === location.hash) attempt(runQuery);
  else location.hash = address;
}

async function runQuery(signal) {
  const table = chosenTable();
  showTables();
  if (!table?.schema.length) {
    shown = undefined;
    find("#query").hidden = find("main").hidden = true;
    if (table) throw new Error(table.error ?? `${table.name} is still being indexed`);
    throw new Error("There is no such indexed table. `lakepin index create` declares one.");
  }
  const query = fromAddress(table);
  toForm(table, query);
  shown = { table, query };
  try {
    shown.request = toRequest(table, query);
    showAnswer(await firstPage(shown, signal));
  } catch (error) {
    if (!signal.aborted) find("main").hidden = true;
    throw error;
  }
}

/** A facet with too many values does not cost the hits. */
async function firstPage({ table, request }, signal) {
  try {
    return await search(table.name, request, signal);
  } catch (error) {
    if (error.code !== "too_large" || !request.facets) throw error;
    showProblem(error);
    delete request.facets;
    return search(table.name, request, signal);
  }
}

function showAnswer(answer) {
  const { table, query } = shown;
  const { snapshot } = answer;
  const source = snapshot
    ? [" in snapshot ", element("code", {}, snapshot.id), ` of ${time(snapshot.committed_at)}`]
    : [", since the table has no snapshot"];
  find("#summary").replaceChildren(
    element("b", {}, counted(answer.count, "matching row")),
    ...source,
  );
  find("#pin").hidden = !snapshot || Boolean(query.snapshot);
  find("#facets").replaceChildren(...facetPanels(table, query, answer.facets, change));
  find("#hits").replaceChildren();
  showPage(answer);
  find("main").hidden = false;
}

function showPage(answer) {
  shown.answer = answer;
  find("#hits").append(...cards(shown.table, shown.query, answer.hits, showSimilar));
  find("#more").hidden = !answer.next_cursor;
  showExplain(answer.explain);
}

function showSimilar(hit) {
  attempt(async (signal) => {
    const { table, query, request, answer } = shown;
    const found = {
      ...request,
      snapshot: { exact: answer.snapshot.id },
      limit: find("#hits").children.length,
    };
    const vector = await exampleOf(table, query, found, hit);
    signal.throwIfAborted();
    change({ vector, order: query.order === "fusion" ? "fusion" : "" });
    scrollTo(0, 0);
  });
}

function showProblem(error) {
  find("#problem").hidden = !error;
  find("#problem").replaceChildren(
    ...(error?.code ? [element("code", {}, error.code)] : []),
    error?.message ?? "",
  );
}

function showTables() {
  const table = chosenTable();
  if (document.activeElement !== tablePicker) {
    tablePicker.replaceChildren(...tables.map(({ name }) => new Option(name, name)));
    tablePicker.value = table?.name;
  }
  if (!table) return showStatus();
  const { lag_ms, error } = table;
  const lag =
    lag_ms === null
      ? "not served yet"
      : lag_ms
        ? `${(lag_ms / 1000).toFixed(1)} s behind`
        : "up to date";
  const health = error ? "bad" : lag_ms === null || lag_ms > SLOW_LAG_MS ? "slow" : "good";
  showStatus(
    element("li", { className: health }, error ?? lag),
    element("li", {}, `${number(table.rows)} rows`),
    element("li", {}, `${counted(table.segments, "segment")}, ${bytes(table.index_bytes)}`),
    element("li", {}, counted(table.nodes, "node")),
  );
}

const showStatus = (...items) => find("#status").replaceChildren(...items);

/** Keeps the status and the snapshots fresh, and runs the first query once its table is served. */
async function follow() {
  try {
    tables = await listTables();
    showTables();
    const table = chosenTable();
    if (!shown) attempt(runQuery);
    else if (table && !document.activeElement.matches("#snapshots, [name=snapshot]"))
      showSnapshots(table);
  } catch (error) {
    showStatus(element("li", { className: "bad" }, `the node does not answer: ${error.message}`));
  }
  setTimeout(follow, STATUS_PERIOD_MS);
}

/** Browsers give the clipboard only to HTTPS and loopback pages. */
function copies(button, text) {
  const label = button.textContent;
  button.onclick = async () => {
    if (!navigator.clipboard) return prompt(label, text());
    await navigator.clipboard.writeText(text());
    button.textContent = "Copied";
    setTimeout(() => (button.textContent = label), COPIED_MS);
  };
}

addEventListener("hashchange", () => attempt(runQuery));
tablePicker.onchange = () => (location.hash = new URLSearchParams({ table: tablePicker.value }));
find("#query").onsubmit = (event) => (event.preventDefault(), change());
find("#query .options").onchange = ({ target }) => target.type !== "text" && change();
find("#pin").onclick = () => change({ snapshot: shown.answer.snapshot.id });
find("#more").onclick = () =>
  attempt(async (signal) => {
    const { table, request, answer } = shown;
    showPage(await search(table.name, { ...request, cursor: answer.next_cursor }, signal));
  });
copies(find("#copy-link"), () => location.href);
copies(find("#copy-curl"), () => asCurl(shown.table.name, shown.request));
follow();
