// A result as a link, as Python or as a curl command. Each repeats it on the same snapshot.

import { toAddress } from "./address.js";
import { DEADLINE_MS, hasToken, searchUrl } from "./api.js";
import { find } from "./dom.js";
import { tableNamed } from "./status.js";

/** The Python client's names for the parts of a request that HTTP nests. */
const PYTHON_NAMES = {
  vector: { column: "vector_column", values: "vector" },
  text: { column: "text_column", columns: "text_columns", query: "text", mode: "text_mode" },
  weights: { text: "text_weight" },
  snapshot: { exact: "snapshot" },
  since: { snapshot: "since", key: "since_key" },
};

/** Linux starts no program with an argument of 128 KiB. The shell's own `printf` takes any. */
const LONGEST_ARGUMENT = 30_000;

const tagsAt = (tableName, snapshot) =>
  (tableNamed(tableName)?.tags ?? []).filter((tag) => tag.snapshot.id === snapshot?.id);

/** The names of the tags that keep the result's snapshot. */
export const tagsOn = ({ table, snapshot }) => tagsAt(table.name, snapshot).map(({ name }) => name);

/** The other tables that its subqueries read, with those of their snapshots that no tag keeps. */
const unkeptSides = ({ table, sides }) =>
  sides.filter(([name, read]) => read && name !== table.name && tagsAt(name, read).length === 0);

/** The same for the snapshot that its rows are new to. */
const unkeptSince = ({ table, since }) => since && tagsAt(table.name, since).length === 0;

/** One of those that is known to give the same result, if there is one. */
export const tagOf = (result) => tagsOn(result).find((name) => result.holdsFor(name));

/** Whether tags keep all that the result was made from. */
export const isKept = (result) =>
  Boolean(tagOf(result)) && unkeptSides(result).length === 0 && !unkeptSince(result);

export function asLink(result) {
  const { vector, text } = result.table.index;
  const linked = result.snapshot && {
    index: JSON.stringify({ vector, text }),
    reading: JSON.stringify(result.reading),
  };
  const snapshot = tagOf(result) ?? result.snapshot?.id ?? "";
  const query = result.changed({ snapshot, on: "", ...linked });
  return new URL(toAddress(result.table, query), location).href;
}

export function asCurl(result) {
  const token = hasToken() ? ' -H "Authorization: Bearer $LAKEPIN_TOKEN"' : "";
  const command = (request) => {
    const body = JSON.stringify({ ...request, deadline_ms: DEADLINE_MS }, null, 2);
    const curl = `curl ${shellWord(searchUrl(result.table.name))}${token}`;
    if (body.length < LONGEST_ARGUMENT) return `${curl} -d ${shellWord(body)}`;
    return `printf %s ${shellWord(body)} | ${curl} -d @-`;
  };
  const first = onItsSnapshot(result);
  const later = cursorsOf(result).map((cursor) => ({ ...first, snapshot: undefined, cursor }));
  return [first, ...later].map(command).join("\n");
}

export function asPython(result) {
  const { limit, ...request } = onItsSnapshot(result);
  const named = Object.entries(request).flatMap(([name, value]) => {
    const names = PYTHON_NAMES[name];
    if (!names) return [[name, value]];
    return Object.entries(value).map(([part, inner]) => [names[part] ?? part, inner]);
  });
  const literal = (value) => {
    if (Array.isArray(value)) return `[${value.map(literal).join(", ")}]`;
    if (value === null) return "None";
    if (typeof value !== "object") return value === true ? "True" : JSON.stringify(value);
    const pairs = Object.entries(value).map((pair) => pair.map(literal).join(": "));
    return `{${pairs.join(", ")}}`;
  };
  const node = new URL(".", location).href.replace(/\/$/, "");
  const pages = cursorsOf(result).length + 1;
  const search =
    pages === 1
      ? [`hits = table.search(**query, limit=${limit}).to_arrow()`]
      : [
          `pages = itertools.islice(table.pages(**query, limit=${limit}), ${pages})`,
          "hits = pyarrow.concat_tables([page.to_arrow() for page in pages])",
        ];
  return [
    ...(pages === 1 ? [] : ["import itertools", "import pyarrow"]),
    "import lakepin",
    "",
    ...(hasToken() ? ["# The client takes its token from LAKEPIN_TOKEN."] : []),
    `table = lakepin.Client(${literal(node)}).table(${literal(result.table.name)})`,
    "query = dict(",
    ...named.map(([name, value]) => `    ${name}=${literal(value)},`),
    ")",
    ...search,
    `# table.export("hits.parquet", **query, limit=${Math.max(result.reachable, 1)})`,
    "",
  ].join("\n");
}

/** Copies `text`, and says how long it will work. `what` is a noun for it. */
export async function copy(result, what, text) {
  find("#notice").replaceChildren();
  if (!(await toClipboard(text))) return;
  const life = isKept(result)
    ? `It names the tag ${tagOf(result)}, and works as long as that exists.`
    : "It works until the lake expires this snapshot. Keep the snapshot to make it last.";
  find("#notice").textContent = `Copied the ${what}. ${result.snapshot ? life : ""}`;
}

export function offerToKeep(result) {
  const { table, snapshot } = result;
  const dialog = find("#keeping");
  const [form, output] = [dialog.querySelector("form"), dialog.querySelector("output")];
  const { tag, copy } = form.elements;
  tag.value = `kept-${snapshot.committed_at.slice(0, 19).replace(/\D/g, "")}`.replace(
    /\d{6}$/,
    "-$&",
  );
  const command = ([name, { id }, suffix = ""]) =>
    `lakepin keep ${[name, tag.value.trim() + suffix].map(shellWord).join(" ")} --snapshot=${id}`;
  tag.oninput = () => {
    const earlier = unkeptSince(result) ? [[table.name, result.since, "-since"]] : [];
    output.value = [[table.name, snapshot], ...unkeptSides(result), ...earlier].map(command).join(" && ");
  };
  tag.oninput();
  form.onsubmit = ({ submitter }) => {
    if (submitter === copy) toClipboard(output.value);
  };
  dialog.showModal();
}

/** The later pages that need requests of their own. An approximate search misses other rows in one large page. */
function cursorsOf({ request, cursors }) {
  return request.vector && !request.exact ? cursors : [];
}

/** The request for the hits on show, or for their first page, from the snapshot that they came from. */
function onItsSnapshot(result) {
  const { request, snapshot, reading, hits } = result;
  const tag = tagOf(result);
  const limit = Math.max(request.limit, cursorsOf(result).length > 0 ? 0 : hits.length);
  const choice = tag ? { ref: tag } : { exact: snapshot?.id };
  return { ...request, limit, ...(snapshot && { snapshot: choice, reading }) };
}

/** Whether it worked. Browsers give the clipboard only to HTTPS and loopback pages, and may refuse. */
async function toClipboard(text) {
  try {
    await navigator.clipboard.writeText(text);
    return true;
  } catch {
    prompt("The browser does not let this page copy. Copy this yourself:", text);
    return false;
  }
}

const shellWord = (text) =>
  /^[\w.:/-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`;
