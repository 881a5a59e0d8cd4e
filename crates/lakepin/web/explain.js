// How a query ran, as a timeline of its stages.

import { bar, bytes, counted, element, find, milliseconds } from "./dom.js";

export function showExplain(explain) {
  const whole = [
    milliseconds(explain.elapsed_ms),
    counted(explain.segments, "segment"),
    ...costs(explain),
  ];
  const stage = (step) => [
    element("b", {}, step.name),
    bar(step.elapsed_ms / explain.elapsed_ms, step.start_ms / explain.elapsed_ms),
    element("span", {}, milliseconds(step.elapsed_ms)),
    element("small", {}, costs(step).join(" · ")),
  ];
  find("#explain summary").replaceChildren(element("b", {}, "How it ran"), whole.join(" · "));
  find("#explain div").replaceChildren(
    element("p", {}, explain.plan),
    ...explain.stages.flatMap(stage),
  );
}

function costs({ nodes, waves, store_requests, store_bytes }) {
  const reads = `${counted(store_requests, "read")} of ${bytes(store_bytes)} in ${counted(waves, "wave")}`;
  return [counted(nodes, "node"), store_requests ? reads : "all cached"];
}
