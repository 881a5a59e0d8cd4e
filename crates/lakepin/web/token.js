// The bearer token: typed in, or from a sign-in at the identity provider. It lasts as long as the
// tab, and never enters a link.

import { find } from "./dom.js";

const TOKEN = "lakepin-token";
/** What the page must remember while the browser is at the identity provider. */
const SIGN_IN = "lakepin-sign-in";
const RETRY_MS = 2000;
const redirect_uri = location.origin + location.pathname;

export const currentToken = () => sessionStorage.getItem(TOKEN);

/** The names and texts of the boxes that were typed in, and not searched yet. */
export const typedBeforeSignIn = JSON.parse(sessionStorage.getItem(SIGN_IN))?.typed ?? [];

let signInFailure = await finishSignIn();

/** The provider is told to ask, or it would sign the same account in at once. */
export const changeAccount = () => askForToken(undefined, { prompt: "login" });

/** `wishes` are further parameters for the provider. */
export async function askForToken(complaint, wishes = {}) {
  const dialog = find("#token");
  const closed = new Promise((done) => dialog.addEventListener("close", done, { once: true }));
  if (!dialog.open) {
    const usual = "Enter its LAKEPIN_TOKEN, or a token from your identity provider.";
    dialog.querySelector("p").textContent = signInFailure || complaint || usual;
    signInFailure = null;
    dialog.showModal();
    offerSignIn(dialog, find("#sign-in"), wishes);
  }
  await closed;
  // A header takes bytes, each as one character.
  const utf8 = new TextEncoder().encode(dialog.querySelector("input").value.trim());
  sessionStorage.setItem(TOKEN, String.fromCharCode(...utf8));
  dispatchEvent(new Event("tokenchange"));
}

/** Shows the button if the node has an identity provider. */
async function offerSignIn(dialog, button, wishes) {
  const { url, state, verifier, error } = await post("web/sign-in", { redirect_uri });
  button.hidden = !url;
  if (error && error.code !== "not_found" && dialog.open) {
    dialog.querySelector("p").textContent = `Signing in has to wait: ${error.message}`;
    setTimeout(offerSignIn, RETRY_MS, dialog, button, wishes);
  }
  button.onclick = () => {
    const typed = [...document.querySelectorAll("#query .unsent")].map((it) => [it.name, it.value]);
    const started = { state, verifier, hash: location.hash, typed };
    sessionStorage.setItem(SIGN_IN, JSON.stringify(started));
    const provider = new URL(url);
    for (const wish of Object.entries(wishes)) provider.searchParams.set(...wish);
    location.assign(provider);
  };
}

/** If the provider has just sent the browser back, gets the token or the reason why there is none. */
async function finishSignIn() {
  const reply = new URLSearchParams(location.search);
  const started = JSON.parse(sessionStorage.getItem(SIGN_IN));
  if (!reply.has("state")) return null;
  history.replaceState(null, "", redirect_uri + (started?.hash ?? location.hash));
  if (reply.get("state") !== started?.state) return null;
  // Back leads to the provider's page, from which the same sign-in may return again.
  sessionStorage.setItem(SIGN_IN, JSON.stringify({ ...started, typed: [] }));
  if (reply.has("error")) return reply.get("error_description") || reply.get("error");
  const [code, verifier] = [reply.get("code"), started.verifier];
  const { token, error } = await post("web/token", { redirect_uri, code, verifier });
  if (token) sessionStorage.setItem(TOKEN, token);
  return error?.message;
}

function post(path, body) {
  const headers = { "Content-Type": "application/json" };
  const signal = AbortSignal.timeout(15_000);
  return fetch(path, { method: "POST", headers, body: JSON.stringify(body), signal })
    .then((response) => response.json())
    .catch(() => ({ error: { message: "the node cannot be reached" } }));
}
