// The page's flow. Every search is an entry in the browser's history, and its address holds the
// whole query, so that links, Back and Reload all work alike.

import { UNHELD, asLinked, fromAddress, tableInAddress, tagInAddress, toAddress } from "./address.js";
import { Refusal, describeTag, hasToken, search } from "./api.js";
import { showChosen } from "./chosen.js";
import { find, keepingFocus } from "./dom.js";
import { fromForm, refreshSnapshots, toForm } from "./form.js";
import { onPicture } from "./picture.js";
import { clearProblem, showProblem } from "./problem.js";
import { NO_VECTOR } from "./request.js";
import { Result } from "./result.js";
import { followTables, showStatus, tableNamed } from "./status.js";
import { changeAccount, currentToken } from "./token.js";
import { hideResult, noteNewest, showColumns, showResult } from "./view.js";

const REMEMBERED_RESULTS = 20;

/** The results of the latest history entries, so that Back finds its loaded pages again. */
const remembered = new Map();
/** The token that may see them. */
let rememberedFor = currentToken();
let running = new AbortController();
let hasTable = false;

function go(table, query) {
  const address = toAddress(table, query);
  history[address === location.hash ? "replaceState" : "pushState"](null, "", address);
  load().then(() => {
    // Without hits, what matters most is the reason.
    const reason = find("#hits > li") ? null : find("#progress");
    for (const part of [find("#summary"), find(":focus"), reason])
      part?.scrollIntoView({ block: "nearest" });
  });
}

/** Shows the query of the current history entry, in place of any that is still running. */
async function load() {
  running.abort();
  const { signal } = (running = new AbortController());
  clearProblem();
  showStatus();
  setBusy(true);
  for (const dialog of [find("#downloading"), find("#keeping")]) dialog.close();
  try {
    const known = remembered.get(history.state?.entry);
    const table = known?.table ?? (await addressedTable(signal));
    const query = known?.query ?? fromAddress(table);
    keepingFocus(() => (toForm(table, query), showChosen(query, change)));
    const result = known ?? remember(await Result.of(table, query, signal));
    keepingFocus(() => showResult(result, { go, replace, untilNextSearch: () => running.signal }));
  } catch (error) {
    if (signal.aborted) return;
    hideResult();
    showProblem(error, { retry: load, newest: searchNewest, account: changeAccount });
  }
  setBusy(false);
}

/** The result on show is about to go, and a click on it would undo the search that was just sent. */
function setBusy(isBusy) {
  document.body.ariaBusy = find("main").ariaDisabled = isBusy;
}

function ignoreWhileBusy(event) {
  if (document.body.ariaBusy !== "true") return;
  event.preventDefault();
  event.stopPropagation();
}

/** A click that moves or replaces its button would give the second half of a double click to another. */
function ignoreRepeats(event) {
  if (event.detail < 2 || !event.target.closest("button")) return;
  event.preventDefault();
  event.stopPropagation();
}

/** A tag keeps the columns of its own time. If it cannot be described, its search will say why. */
async function addressedTable(signal) {
  const table = servedTable();
  const tag = tagInAddress(table);
  if (!tag) return asLinked(table);
  const described = await describeTag(table.name, tag, signal).catch(() => table);
  signal.throwIfAborted();
  return described;
}

function servedTable() {
  const table = tableNamed(tableInAddress());
  hasTable = table?.schema.length > 0;
  if (hasTable) return table;
  find("#query").hidden = true;
  if (table) throw new Error(table.error ?? `${table.name} is still being indexed.`);
  // A node lists only the tables that the token may search.
  const message = "the policy does not let this account search it, or there is no such indexed table";
  if (hasToken()) throw new Refusal({ code: "forbidden", message });
  throw new Error("There is no such indexed table. `lakepin index create` declares one.");
}

function remember(result) {
  const entry = Math.random();
  history.replaceState({ entry }, "");
  remembered.set(entry, result);
  if (remembered.size > REMEMBERED_RESULTS) remembered.delete(remembered.keys().next().value);
  return result;
}

/** A new token may be another user's. The result on show stays only if it may search all its tables. */
async function followToken() {
  if (rememberedFor === currentToken()) return;
  rememberedFor = currentToken();
  const [entry, { signal }, top] = [history.state?.entry, running, scrollY];
  const shown = remembered.get(entry);
  remembered.clear();
  find("main").hidden = true;
  if (!shown) return;
  try {
    const tables = [shown.table.name, ...shown.sides.map(([name]) => name)];
    await Promise.all(tables.map((name) => search(name, { limit: 0, select: [] }, signal)));
    remembered.set(entry, shown);
    find("main").hidden = false;
    scrollTo({ top });
  } catch {
    if (!signal.aborted) load();
  }
}

/** Writes a change that needs no new search, such as an opened facet, into the address. */
function replace(result) {
  if (remembered.get(history.state?.entry) !== result) return;
  history.replaceState(history.state, "", toAddress(result.table, result.query));
}

/** Searches what the form holds, with some parts replaced. */
function change(parts = {}) {
  const { table, query } = fromForm();
  go(table, { ...query, facets: fromAddress(table).facets, ...parts });
}

const searchNewest = () => change({ snapshot: "", ...UNHELD });

addEventListener("popstate", load);
// Back may bring this very page back after a sign-in.
for (const event of ["tokenchange", "pageshow"]) addEventListener(event, followToken);
find("main").addEventListener("click", ignoreWhileBusy, { capture: true });
for (const part of [find("main"), find("#chosen")])
  part.addEventListener("click", ignoreRepeats, { capture: true });
onPicture((image) => {
  find("[name=prompt]").value = "";
  // A vector leaves no room for an order by a column.
  change({ ...NO_VECTOR, image, ...(fromForm().query.order !== "fusion" && { order: "" }) });
}, showProblem);
find("[name=table]").onchange = ({ target }) =>
  (location.hash = new URLSearchParams({ table: target.value }));
find("#query").onsubmit = (event) => (event.preventDefault(), change());
find("#query .options").onchange = ({ target }) => {
  if (target.name === "select") {
    const { table, query } = fromForm();
    if (showColumns(query.select)) return;
    // A search that is still running may hold a snapshot, which other columns must not change.
    const held = fromAddress(table);
    if (document.body.ariaBusy === "true" && held.on)
      return go(table, { ...held, select: query.select });
  }
  if (target.type !== "text") change();
};
followTables(() => {
  const table = tableNamed(tableInAddress());
  if (!hasTable) load();
  else if (table) (refreshSnapshots(table), noteNewest());
});
