// One query on one snapshot. Whatever the page shows, and whatever a click or a copy starts from,
// comes from one of these, and never from the form or from a query that is still running.

import { Refusal, search } from "./api.js";
import { keyParts, namesOf } from "./names.js";
import { examplesOf, toRequest } from "./request.js";
import { identifier, typeOf } from "./sql.js";
import { tableNamed } from "./status.js";

/** A ranking by vector ends here, unless a distance limits it. */
const RANKED_HITS = 10_000;
const DOWNLOAD_PAGE_HITS = 1000;

export class Result {
  #answers = new Map();
  #names = new Map();
  /** By tag, whether it reads the request alike, or nothing while that is being asked. */
  #tags = new Map();
  #first;
  arrivedAt = performance.now();
  /** Where each later page of the hits on show started. */
  cursors = [];

  /** The page knows only today's columns, and leaves out those that a chosen snapshot lacks. */
  static async of(table, query, signal) {
    try {
      return await Result.#of(table, query, signal);
    } catch (error) {
      const lacking = error.message.match(/^select: there is no column `(.*?)`;/s)?.[1];
      const isKept = (name) => name !== lacking && !name.startsWith(`${lacking}.`);
      const schema = table.schema.filter(({ name }) => name !== lacking);
      const filter = table.index.filter.filter(isKept);
      const isKnown = schema.length < table.schema.length || table.index.filter.includes(lacking);
      if (!isKnown || !(query.snapshot || query.on)) throw error;
      const older = { ...table, schema, index: { ...table.index, filter } };
      return Result.of(older, { ...query, select: query.select.filter(isKept) }, signal);
    }
  }

  static async #of(table, query, signal) {
    const request = toRequest(table, query);
    const select = [...request.select, ...keyParts(table).map((part) => identifier(table, part))];
    // An example finds only the best clips, which cannot be counted.
    const first = { ...request, select, count: !(request.clips && request.vector), explain: true };
    const [sent, answer] = await searchOn(query.on, table, first, signal).catch(async (error) => {
      throw await blamed(error, table, query, signal);
    });
    const result = new Result(withJoined(table, request), query, request, sent, answer);
    await result.#name(answer.hits);
    signal.throwIfAborted();
    return result;
  }

  constructor(table, query, request, sent, answer) {
    Object.assign(this, { table, query, ...answer });
    const chosen = ([name, read]) => [name, read && { id: read.id, schema_id: read.schema_id }];
    this.request = {
      ...request,
      ...(answer.now && { now: answer.now }),
      ...(answer.since && { since: { ...request.since, snapshot: { exact: answer.since.id } } }),
      ...(this.sides.length > 0 && { side_snapshots: Object.fromEntries(this.sides.map(chosen)) }),
    };
    this.#first = sent;
    if (sent.snapshot?.ref) this.#tags.set(sent.snapshot.ref, true);
  }

  /** The name of each table that a subquery read, with its snapshot or null. */
  get sides() {
    return Object.entries(this.side_snapshots ?? {});
  }

  /** Whether the tag `name` is known to give this result. */
  holdsFor(name) {
    return this.#tags.get(name) === true;
  }

  /** Looks for such a tag among `names`. A tag keeps the index definition of its own time. */
  async tryTags(names) {
    for (const name of names) {
      if (names.some((it) => this.holdsFor(it))) return;
      if (this.#tags.has(name)) continue;
      this.#tags.set(name, undefined);
      const trial = { ...this.request, snapshot: { ref: name }, reading: this.reading, limit: 0 };
      try {
        const { snapshot } = await search(this.table.name, trial);
        this.#tags.set(name, snapshot?.id === this.snapshot.id);
      } catch (error) {
        if (error.code === "bad_request") this.#tags.set(name, false);
        else this.#tags.delete(name);
      }
    }
  }

  /** Whether it can be searched again by some of its hits. A clip is no row, and so no example. */
  get takesExamples() {
    return this.table.index.vector.length > 0 && !this.request.clips;
  }

  /** A filter that picks only `hit`. */
  nameOf(hit) {
    return this.#names.get(hit);
  }

  /** Names `hits`, and drops the columns that were fetched only for that. */
  async #name(hits) {
    const count = async (filter) => {
      try {
        return (await this.ask({ filter, count: true, limit: 0 })).count;
      } catch (error) {
        // A tag's index may lack one of today's filter columns, which is then no key.
        if (error.code !== "bad_request") throw error;
      }
    };
    const names = this.takesExamples ? await namesOf(this.table, hits, count) : [];
    const hidden = keyParts(this.table).filter((part) => !this.query.select.includes(part));
    hits.forEach((hit, at) => {
      this.#names.set(hit, names[at]);
      for (const part of hidden) delete hit.row[part];
    });
  }

  /** The query with some parts replaced, on the same snapshot and with the same meaning. */
  changed(parts = {}) {
    const [on, schema] = [this.snapshot?.id ?? "", String(this.snapshot?.schema_id ?? "")];
    const sides = JSON.stringify(this.request.side_snapshots) ?? "";
    const reading = JSON.stringify(this.reading) ?? "";
    const since = this.since?.id ?? "";
    return { ...this.query, on, schema, since, now: this.now ?? "", sides, reading, ...parts };
  }

  /** The answer to another request on the same snapshot. It is asked for only once. */
  ask(request) {
    const key = JSON.stringify(request);
    if (!this.#answers.has(key)) {
      const { snapshot, join, side_snapshots } = this.request;
      const chosen = { ...request, snapshot, join, side_snapshots, reading: this.reading };
      const asking = searchOn(this.snapshot?.id, this.table, chosen).then(([, answer]) => answer);
      this.#answers.set(key, asking);
      asking.catch(() => this.#answers.delete(key));
    }
    return this.#answers.get(key);
  }

  /** The refusal that it now gets, if the lake has let go of one of its snapshots. */
  async whyGone() {
    const { snapshot, since, side_snapshots } = this.request;
    const trial = { snapshot, since, filter: since && "false", side_snapshots, select: [], limit: 0 };
    const error = await searchOn(this.snapshot?.id, this.table, trial).catch((error) => error);
    if (["snapshot_expired", "not_found"].includes(error.code)) return error;
  }

  /**
   * Its first `wanted` hits in another `form`, page by page. An approximate ranking depends on the
   * size of its pages and on a count, so the hits on show are asked for as they were.
   */
  async *again(wanted, { form, select = this.request.select }, signal) {
    const shown = this.hits;
    const mayShift = Boolean(this.request.vector) && !this.request.exact;
    const count = mayShift && this.#first.count;
    let request = { ...this.request, select, count, reading: this.reading };
    let [given, most] = [0, DOWNLOAD_PAGE_HITS];
    while (given < wanted) {
      const asShown = mayShift && given < shown.length;
      const limit = asShown ? this.request.limit : Math.min(most, wanted - given);
      let page;
      try {
        const id = request.cursor ? undefined : this.snapshot.id;
        [request, page] = await searchOn(id, this.table, { ...request, limit }, signal, form);
      } catch (error) {
        if (error.code !== "too_large" || asShown || limit === 1) throw error;
        most = Math.ceil(limit / 4);
        continue;
      }
      const hits = page.hits.slice(0, wanted - given);
      if (hits.some((hit, at) => shown[given + at] && placeOf(hit) !== placeOf(shown[given + at])))
        throw new Error("the index has changed since this search, so search again");
      yield { ...page, hits };
      if (!page.next_cursor) return;
      given += hits.length;
      request = { ...request, count: false, cursor: page.next_cursor };
    }
  }

  /** Adds the next page to the hits. */
  async extend() {
    const cursor = this.next_cursor;
    const request = { ...this.#first, count: false, explain: false, cursor };
    const { hits, next_cursor, truncated } = await search(this.table.name, request);
    await this.#name(hits);
    // A second click may have asked for the same page.
    if (cursor !== this.next_cursor) return;
    this.cursors.push(cursor);
    Object.assign(this, { hits: [...this.hits, ...hits], next_cursor, truncated });
  }

  /** How many hits there are in all, if they were counted. */
  get total() {
    if (this.count === undefined && !this.next_cursor) return this.hits.length;
    return this.request.distinct_by ? this.groups : this.count;
  }

  /** How many of them its pages can reach. */
  get reachable() {
    const { vector } = this.request;
    const ends = vector && vector.max_distance === undefined;
    return ends ? Math.min(this.total ?? RANKED_HITS, RANKED_HITS) : this.total;
  }
}

const placeOf = ({ file, position }) => JSON.stringify([file, position]);

/** `table`, which also knows the types of the columns that a request joins to it. */
function withJoined(table, { join = {} }) {
  const joined = Object.entries(join).flatMap(([alias, side]) => {
    const { schema = [], nested = [] } = tableNamed(side.table) ?? {};
    return [...schema, ...nested].map(({ name, type }) => ({ name: `${alias}.${name}`, type }));
  });
  return { ...table, joined };
}

/** The same `error`, but about what the user typed or chose, and not about what was made of both. */
async function blamed(error, table, query, signal) {
  const [, part, at = 0, cause] = error.message.match(/^([\w.]+)(?:\[(\d+)\])?: (.*)$/s) ?? [];
  const about = (message) => new Refusal({ code: error.code, message });
  const example = { "vector.like": examplesOf(query), "vector.unlike": query.unlike }[part]?.[at];
  if (example && example !== query.vector) return about(`example: ${example}: ${cause}`);
  const column = cause?.match(/`(.*?)`/s)?.[1];
  if (part === "select" && query.joined && !typeOf(table, column)) return about(`joined: ${cause}`);
  if (part !== "filter" || query.where.length === 0) return error;
  const own = toRequest(table, { ...query, where: [] });
  const { filter, snapshot, join, side_snapshots, reading } = own;
  const typed = { filter, snapshot, join, side_snapshots, reading, select: [], limit: 0 };
  await searchOn(query.on, table, typed, signal);
  return about(`where: ${cause}`);
}

/** Searches the snapshot `id`, if there is one. Returns the request that did it and the answer. */
async function searchOn(id, table, request, signal, form) {
  const send = async (sent) => [sent, await search(table.name, sent, signal, form)];
  if (!id) return send(request);
  // A tag may have an index definition of its own, so it is asked for as long as it has not moved.
  const byName = request.snapshot?.ref && (await send(request));
  if (byName?.[1].snapshot?.id === id) return byName;
  return send({ ...request, snapshot: { exact: id } });
}
