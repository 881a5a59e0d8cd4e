// Tells the user what went wrong, in the page's own words, and marks the box that caused it.

import { element, find } from "./dom.js";

/** The API starts a message with the part of the request that is wrong. Each has its box. */
const BOXES = [
  [/^vector\.max_distance/, "max_distance", "Within distance"],
  [/^vector\.column/, "vector_column", "Vector column"],
  [/^vector\.(prompt|image)/, "prompt", "Looks like"],
  [/^example/, null, "A marked example"],
  [/^where/, null, "A chosen value"],
  [/^vector/, "vector", "Similar to"],
  [/^text\.columns?/, "text_column", "Text column"],
  [/^text/, "text", "Words"],
  [/^weights/, "text_weight", "Text weight"],
  [/^filter/, "filter", "Filter"],
  [/^distinct_by/, "distinct_by", "One hit per"],
  [/^(order_by|rank)/, "order", "Order"],
  [/^since\.key/, "since_key", "Key of a row"],
  [/^since/, "since", "New since"],
  [/^clips\.by/, "clips_by", "One clip per"],
  [/^clips\.order/, "clips_order", "Time of a row"],
  [/^clips\.within/, "within", "Longest clip"],
  [/^clips/, "steps", "Steps of a clip"],
  [/^joined/, "joined", "Joined fields"],
  [/^join/, "join", "Join"],
  [/^snapshot/, "snapshot", "Snapshot"],
  [/^select/, null, "Columns"],
  [/^facets/, null, "Facets"],
];
/** For each error code, what it means to the user, and what may help. */
const CODES = {
  not_found: ["Not found", "newest"],
  snapshot_abandoned: ["That snapshot was rolled back", "newest"],
  snapshot_expired: ["That snapshot is gone", "newest"],
  broken_link: ["The link is incomplete", "newest"],
  forbidden: ["No access to the table", "account"],
  too_large: ["The answer is too large"],
  type_mismatch: ["A file of the table cannot be read"],
  corrupt_file: ["A file of the table is damaged"],
  archived_file: ["A file of the table is archived"],
  overloaded: ["The service is busy", "retry"],
  index_behind: ["The index is behind", "retry"],
  catalog_unavailable: ["The catalog is out of reach", "retry"],
  store_unavailable: ["The object store is out of reach", "retry"],
  encoder_unavailable: ["The encoder is out of reach", "retry"],
  encoder_misconfigured: ["The encoder does not fit"],
  deadline_exceeded: ["The search took too long", "retry"],
  unreachable: ["No answer", "retry"],
};
const REMEDIES = {
  retry: "Try again",
  newest: "Search the newest snapshot",
  account: "Use another account",
};
/** A box for a snapshot takes whatever is no id and no time for a tag's name. */
const NO_SUCH_TAG = /^(since\.snapshot: )?the table has no tag or branch/;
const TIME_HINT = ". For a time, write its date, such as 2027-01-31 12:00";
const GAP_PX = 8;

const problem = find("#problem");

/** `remedies` has a function for each of the `REMEDIES` that the caller can offer. */
export function showProblem(error, remedies = {}) {
  clearProblem();
  const { heading, cause, box, remedy } = understand(error);
  const button =
    remedies[remedy] && element("button", { onclick: remedies[remedy] }, REMEDIES[remedy]);
  const parts = [heading && element("b", {}, `${heading}:`), element("span", {}, cause), button];
  problem.replaceChildren(...parts.filter(Boolean));
  problem.hidden = false;
  const { activeElement } = document;
  if (activeElement === document.body || !activeElement.checkVisibility())
    (button || problem).focus();
  box?.closest?.("details")?.toggleAttribute("open", true);
  if (!box?.checkVisibility?.()) return;
  box.setAttribute("aria-invalid", "true");
  box.setAttribute("aria-describedby", problem.id);
  box.focus();
  const covered = box.getBoundingClientRect().bottom - problem.getBoundingClientRect().top;
  if (covered > 0) scrollBy(0, covered + GAP_PX);
}

export function clearProblem() {
  problem.hidden = true;
  for (const box of document.querySelectorAll("[aria-invalid]"))
    for (const name of ["aria-invalid", "aria-describedby"]) box.removeAttribute(name);
}

/** An error's message, without the API's name for the part that is wrong. */
export const causeOf = (error) => understand(error).cause;

function understand({ code, message: whole }) {
  // That is a place in the request, which the user does not see.
  const plain = whole.replace(/ at line \d+ column \d+$/, "");
  const message = NO_SUCH_TAG.test(plain) ? plain + TIME_HINT : plain;
  const [meaning, usual] = CODES[code] ?? [];
  const [, part = "", rest] = message.match(/^([\w.[\]]+): (.*)$/s) ?? [];
  const [, name, label] = BOXES.find(([pattern]) => pattern.test(part)) ?? [];
  // The newest snapshot needs the same earlier one, and the same table to join.
  const staysWrong = name === "since" || (name === "join" && code === "not_found");
  const remedy = usual === "newest" && staysWrong ? undefined : usual;
  const boxName = name ?? (remedy === "newest" && "snapshot");
  const box = boxName && find("#query").elements[boxName];
  return { heading: label ?? meaning, cause: label ? rest : message, box, remedy };
}
