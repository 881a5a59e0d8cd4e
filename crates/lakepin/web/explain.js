// How a query ran, as a timeline of its stages.

import { bar, bytes, counted, element, find, milliseconds } from "./dom.js";

const STAGES = {
  example: "Find the examples",
  statistics: "Count the words",
  prefetch: "Read ahead",
  cells: "Choose the cells",
  scan: "Scan vectors",
  within: "Find all within the distance",
  words: "Rank by words",
  test: "Test the candidates",
  rank: "Rank",
  tally: "Count the matches",
  list: "List the rows of groups",
  locate: "Locate rows",
  align: "Compare with the example",
  rows: "Fetch rows",
};

export function showExplain(explain) {
  const whole = [
    milliseconds(explain.elapsed_ms),
    counted(explain.segments, "segment"),
    ...costs(explain),
  ];
  const stretch = (step) => [step.start_ms, step.elapsed_ms].map((ms) => ms / explain.elapsed_ms);
  const line = ([name, rounds]) => {
    const all = together(rounds);
    return [
      element("b", {}, STAGES[name] ?? name, rounds.length > 1 && ` (${rounds.length} rounds)`),
      bar(...rounds.map(stretch)),
      element("span", {}, milliseconds(all.elapsed_ms)),
      element("small", {}, costs(all).join(" · ")),
    ];
  };
  const stages = Map.groupBy(explain.stages, ({ name }) => name);
  find("#explain summary").replaceChildren(element("b", {}, "How it ran"), whole.join(" · "));
  find("#explain div").replaceChildren(
    element("p", {}, explain.plan),
    ...[...stages].flatMap(line),
  );
}

/** The rounds of one stage as a whole. Time in which several ran at once counts only once. */
function together(rounds) {
  const sum = (name) => rounds.reduce((total, round) => total + round[name], 0);
  const most = (name) => Math.max(...rounds.map((round) => round[name]));
  let [elapsed_ms, end] = [0, 0];
  for (const round of rounds.toSorted((a, b) => a.start_ms - b.start_ms)) {
    const next = Math.max(end, round.start_ms + round.elapsed_ms);
    elapsed_ms += next - Math.max(end, round.start_ms);
    end = next;
  }
  const [store_requests, store_bytes] = [sum("store_requests"), sum("store_bytes")];
  return { elapsed_ms, nodes: most("nodes"), store_requests, store_bytes };
}

function costs({ nodes, waves, store_requests, store_bytes }) {
  const reads = `${counted(store_requests, "read")} of ${bytes(store_bytes)}`;
  const waited = waves ? ` in ${counted(waves, "wave")}` : "";
  return [counted(nodes, "node"), store_requests ? reads + waited : "all cached"];
}
