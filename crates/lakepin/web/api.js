// Calls to the node that served the page.

import { askForToken, currentToken } from "./token.js";

export const DEADLINE_MS = 20_000;
/** How long a node may take beyond that, or for a report, before it counts as hanging. */
const PATIENCE_MS = 5000;

export class Refusal extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

export const listTables = async () => (await call("v1/tables", {}, PATIENCE_MS)).tables;

/** The table with the columns and the index that `tag` is searched by. */
export function describeTag(table, tag, signal) {
  const path = `v1/tables/${encodeURIComponent(table)}?${new URLSearchParams({ ref: tag })}`;
  return call(path, { signal }, DEADLINE_MS);
}

/** Ways to get hits: as values, as the cells of the command's CSV, or with each number as it was written. */
const AS_VALUES = { accept: "application/json", revive: keepLongsExact };
export const AS_CELLS = { ...AS_VALUES, accept: "application/vnd.lakepin.cells+json" };
export const AS_WRITTEN = { ...AS_VALUES, revive: keepDigits };

export function search(table, request, signal, form) {
  const body = JSON.stringify({ ...request, deadline_ms: DEADLINE_MS });
  return call(searchUrl(table), { method: "POST", body, signal }, DEADLINE_MS + PATIENCE_MS, form);
}

export const searchUrl = (table) =>
  new URL(`v1/tables/${encodeURIComponent(table)}/search`, location).href;

export const hasToken = () => Boolean(currentToken());

async function call(path, options, timeoutMs, { accept, revive } = AS_VALUES) {
  for (;;) {
    const token = currentToken();
    const headers = { Accept: accept, ...(token && { Authorization: `Bearer ${token}` }) };
    const { status, text } = await exchange(path, { ...options, headers }, timeoutMs);
    const body = JSON.parse(text, revive);
    if (status === 200) return body;
    if (status !== 401) throw new Refusal(body.error);
    if (token === currentToken()) await askForToken(token && body.error.message);
  }
}

/** One request and its JSON answer, or the reason why the node gave none. */
async function exchange(path, options, timeoutMs) {
  const unreachable = (message) => new Refusal({ code: "unreachable", message });
  const timeout = AbortSignal.timeout(timeoutMs);
  const signal = AbortSignal.any([timeout, options.signal].filter(Boolean));
  let response, text;
  try {
    response = await fetch(path, { ...options, signal });
    text = await response.text();
  } catch (error) {
    if (timeout.aborted) throw unreachable(`the node has not answered for ${timeoutMs / 1000} s`);
    throw signal.aborted ? error : unreachable("the node cannot be reached");
  }
  if (response.headers.get("Content-Type")?.includes("json"))
    return { status: response.status, text };
  throw unreachable(`something in front of the node answered with status ${response.status}`);
}

/** A number holds only 53 bits, so larger integers become `BigInt`s, from their own digits. */
function keepLongsExact(_key, value, context) {
  if (!Number.isInteger(value) || Number.isSafeInteger(value)) return value;
  if (!context) throw new Error("this browser would round 64-bit values: use a newer one");
  return /^-?\d+$/.test(context.source) ? BigInt(context.source) : value;
}

function keepDigits(_key, value, context) {
  return typeof value === "number" ? JSON.rawJSON(context.source) : value;
}
