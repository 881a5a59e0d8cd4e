// Shows a result, and ties the buttons around it to that result.

import { UNHELD } from "./address.js";
import { showChosen, showExamples } from "./chosen.js";
import { asCurl, asLink, asPython, copy, isKept, offerToKeep, tagsOn } from "./copy.js";
import { counted, element, find, number, time } from "./dom.js";
import { offerDownload } from "./download.js";
import { showExplain } from "./explain.js";
import { showFacets } from "./facets.js";
import { card } from "./hits.js";
import { clearMarks, markedAs, marksOf } from "./marks.js";
import { clearProblem, showProblem } from "./problem.js";
import { vectorColumn } from "./request.js";
import { withExample, withMarks } from "./similar.js";
import { isReportedSince, tableNamed } from "./status.js";

const narrow = matchMedia("(max-width: 720px)");
let shown;
/** Searches like the result on show, and on its snapshot, with some parts replaced. */
let changeShown;

/**
 * `page.go(table, query)` starts a new search, and `page.replace(result)` records a change that
 * needs none. `page.untilNextSearch()` is a signal that the next search aborts.
 */
export function showResult(result, page) {
  shown = result;
  const change = (parts) => page.go(result.table, result.changed(parts));
  changeShown = change;
  const newest = () => change({ snapshot: "", ...UNHELD });
  /** Waits for `work`, and goes on only if the user has not moved on meanwhile. */
  const attempt = async (work, then) => {
    const signal = page.untilNextSearch();
    clearProblem();
    try {
      const outcome = await work();
      if (!signal.aborted) then?.(outcome);
    } catch (error) {
      if (signal.aborted) return;
      // Nothing more can be taken away from a snapshot that is gone.
      find(".summary .actions").hidden ||= error.code === "snapshot_expired";
      showProblem(error, { retry: () => attempt(work, then), newest });
    }
  };
  /** Browsers allow copying only during the click, so the snapshot is checked afterwards. */
  const copyChecked = async (what, text) => {
    await copy(result, what, text);
    const gone = await result.whyGone();
    if (!gone || shown !== result) return;
    find("#notice").textContent = `The ${what} will not work, since its snapshot is gone.`;
    showProblem(gone, { newest });
  };
  const useMarks = (parts) => (clearMarks(result.table), change(parts));
  const actions = {
    similar: (hit) => attempt(() => withExample(result, hit), change),
    marked: () => showMarks(result),
    applyMarks: () => attempt(() => withMarks(result), useMarks),
  };
  const cards = (hits) => hits.map((hit) => card(result, hit, actions));
  const showHits = () => find("#hits").replaceChildren(...cards(result.hits));
  const showMore = () => {
    if (shown !== result) return;
    const added = cards(result.hits.slice(find("#hits").children.length));
    find("#hits").append(...added);
    showProgress(result);
    added[0]?.focus({ preventScroll: true });
  };

  find(".summary .actions").hidden = false;
  // Back and Forward may have brought this result back while its page was on its way.
  find("#more").onclick = () => attempt(() => result.extend().then(showMore));
  find("#newest").onclick = newest;
  find("#download").onclick = () => offerDownload(result);
  find("#keep").onclick = () => offerToKeep(result);
  find("#copy-link").onclick = () => copyChecked("link", asLink(result));
  find("#copy-python").onclick = () => copyChecked("code", asPython(result));
  find("#copy-curl").onclick = () => copyChecked("command", asCurl(result));
  const [apply, clear] = find("#marks").querySelectorAll("button");
  apply.onclick = actions.applyMarks;
  clear.onclick = () => {
    clearMarks(result.table);
    showHits();
    showMarks(result);
    find("#summary").focus({ preventScroll: true });
  };

  foldFacets();
  showSummary(result);
  showHits();
  showProgress(result);
  showMarks(result);
  showExplain(result.explain);
  showFacets(result, change, page.replace);
  showChosen(result.query, change);
  showExamples(result);
  noteNewest();
  find("#notice").replaceChildren();
  find("main").hidden = false;
}

/** Shows other columns of the same hits. Tells whether there is a result to do that for. */
export function showColumns(select) {
  const isAtRest = Boolean(shown) && document.body.ariaBusy !== "true";
  if (isAtRest) changeShown({ select });
  return isAtRest;
}

export function hideResult() {
  shown = undefined;
  find("main").hidden = true;
}

/** Offers the newest snapshot once that is not the one on show, of its table or of another that it read. */
export function noteNewest() {
  if (!shown) return;
  const hasNewer = ([name, read]) => {
    const newest = tableNamed(name)?.snapshot;
    // Format 1 has no sequence numbers, and a rollback goes back to a lower one.
    const isLater = isReportedSince(shown.arrivedAt) || newest?.sequence_number > read?.sequence_number;
    return newest && newest.id !== read?.id && isLater;
  };
  find("#newest").hidden = ![[shown.table.name, shown.snapshot], ...shown.sides].some(hasNewer);
  showKeep();
  shown.tryTags(tagsOn(shown)).then(showKeep);
}

function showKeep() {
  find("#keep").hidden = !shown?.snapshot || isKept(shown);
}

function showSummary({ query, count, groups, snapshot, since, sides, hits, model, left_out }) {
  const rows = count === undefined ? "The most similar clips" : counted(count, query.steps ? "clip" : "matching row");
  const amount = query.distinct_by
    ? [element("b", {}, `${counted(groups, "value")} of ${query.distinct_by}`), ` among ${rows}`]
    : [element("b", {}, rows)];
  const source = snapshot
    ? [" in snapshot ", element("code", {}, snapshot.id), ` of ${time(snapshot.committed_at)}`]
    : [", since the table has no snapshot"];
  const side = ([name, read]) =>
    read ? [`, with ${name} at snapshot `, element("code", {}, read.id)] : `, with ${name} empty`;
  const fused = query.order === "fusion" ? ". When fused, the words rank rows but exclude none" : "";
  const encoded = model ? `. Encoded by ${model}` : "";
  const lacking = left_out ? [". ", element("b", {}, "Rows were left out"), `: ${left_out.reason}`] : [];
  const notes = [fused, encoded, ...lacking];
  if (since) source.push(", new since snapshot ", element("code", {}, since.id));
  find("#summary").replaceChildren(...amount, ...source, ...sides.flatMap(side), ...notes);
  find("#download").hidden = hits.length === 0;
}

/** A likely reason why a query matches no row. */
function whyNothing(table, query) {
  if (/(=|<>)\s*null\b/i.test(query.filter))
    return " No value equals or differs from null: write IS NULL or IS NOT NULL.";
  if (!query.max_distance) return "";
  const { metric } = vectorColumn(table, query);
  if (metric !== "dot" && query.max_distance.startsWith("-")) return ` No ${metric} distance is below 0.`;
  return " Raise or clear Within distance to see how near the nearest rows are.";
}

function showProgress({ table, query, hits, total, next_cursor, truncated }) {
  const part = total === undefined ? "" : `${number(hits.length)} of `;
  const some = `Showing ${part}${counted(total ?? hits.length, "hit")}.`;
  const cut = `${some} The ranking ends here. To reach the others, narrow it or limit the distance.`;
  const few = [`Nothing matches.${whyNothing(table, query)}`, "That is the only hit."][hits.length];
  const all = few ?? `That is all ${counted(hits.length, "hit")}.`;
  find("#progress").textContent = next_cursor ? some : truncated ? cut : all;
  find("#more").hidden = !next_cursor;
}

function showMarks({ table, takesExamples }) {
  const count = (kind) => number(markedAs(table, kind).length);
  find("#marks p").textContent = `${count("like")} marked like, ${count("unlike")} unlike`;
  find("#marks").hidden = !takesExamples || marksOf(table).size === 0;
}

/** On a narrow screen the facets lie above the hits, so they are open only while they are in use. */
function foldFacets() {
  const menu = find("#facet-menu");
  menu.open = !narrow.matches || menu.contains(document.activeElement);
}

find("#skip").onclick = () => (find("#hits > li") ?? find("#summary")).focus();
narrow.onchange = foldFacets;
