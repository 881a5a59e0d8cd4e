// Calls to the node that served the page.

import { find } from "./dom.js";

const TOKEN = "lakepin-token";

export class Refusal extends Error {
  constructor({ code, message }) {
    super(message);
    this.code = code;
  }
}

export const listTables = async () => (await call("v1/tables")).tables;

export const search = (table, request, signal) =>
  call(searchPath(table), { method: "POST", body: JSON.stringify(request), signal });

export function asCurl(table, request) {
  const quoted = (text) => `'${text.replaceAll("'", "'\\''")}'`;
  const url = new URL(searchPath(table), location).href;
  const token = sessionStorage.getItem(TOKEN) ? ' -H "Authorization: Bearer $LAKEPIN_TOKEN"' : "";
  return `curl ${quoted(url)}${token} -d ${quoted(JSON.stringify(request, null, 2))}`;
}

const searchPath = (table) => `v1/tables/${encodeURIComponent(table)}/search`;

async function call(path, options) {
  for (;;) {
    const token = sessionStorage.getItem(TOKEN);
    const headers = token ? { Authorization: `Bearer ${token}` } : {};
    const response = await fetch(path, { ...options, headers });
    const isJson = response.headers.get("Content-Type")?.includes("json");
    if (!isJson) throw new Error(`the node answered with status ${response.status}`);
    const body = JSON.parse(await response.text(), keepLongsExact);
    if (response.ok) return body;
    if (response.status !== 401) throw new Refusal(body.error);
    if (token === sessionStorage.getItem(TOKEN)) await askForToken(token && body.error.message);
  }
}

/** A number holds only 53 bits, so larger integers become `BigInt`s, from their own digits. */
function keepLongsExact(_key, value, context) {
  if (!Number.isInteger(value) || Number.isSafeInteger(value)) return value;
  if (!context) throw new Error("this browser would round 64-bit values: use a newer one");
  return /^-?\d+$/.test(context.source) ? BigInt(context.source) : value;
}

/** The token lasts as long as the tab, and never enters a link. */
async function askForToken(complaint) {
  const dialog = find("#token");
  dialog.querySelector("p").textContent = complaint || "Enter its LAKEPIN_TOKEN.";
  if (!dialog.open) dialog.showModal();
  await new Promise((closed) => dialog.addEventListener("close", closed, { once: true }));
  // A header takes bytes, each as one character.
  const utf8 = new TextEncoder().encode(dialog.querySelector("input").value.trim());
  sessionStorage.setItem(TOKEN, String.fromCharCode(...utf8));
}
