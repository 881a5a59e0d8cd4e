// A program whose types come from a node's OpenAPI description. Its argument is that node's URL.

import createClient from "openapi-fetch";
import type { paths } from "./api.js";

declare const process: { argv: string[] };

const client = createClient<paths>({ baseUrl: process.argv[2] });
const params = { path: { table: "robots.typed" } };
type Search = paths["/v1/tables/{table}/search"]["post"];

async function search(body: Search["requestBody"]["content"]["application/json"]) {
  const request = { params, body: { ...body, deadline_ms: 60_000 } };
  const { data, error } = await client.POST("/v1/tables/{table}/search", request);
  if (error) throw new Error(error.error.message);
  return data;
}

const filter = "frame_id IN (SELECT frame_id FROM robots.typed WHERE frame_id = 7)";
const first = await search({ filter, select: ["frame_id"], facets: ["model"] });
console.log(first.hits[0].row.frame_id, first.facets?.model[0].count);

const { snapshot, side_snapshots, reading, now, next_cursor: cursor } = first;
const held = { snapshot: { exact: snapshot!.id }, side_snapshots, reading, now, cursor };
console.log((await search({ filter, ...held })).hits[0].row.frame_id);

const { aggregates } = await search({ aggregates: { rows: "count(*)" }, limit: 0 });
console.log(aggregates?.[0].values.rows);

const window = { by: "episode_id", order: "captured_at", around: "2s" };
const body = { vector: { values: Array(32).fill(1) }, min_separation: 0.02, window };
const asBytes = { params, body, parseAs: "arrayBuffer" } as const;
const mined = await client.POST("/v1/tables/{table}/mine", asBytes);
console.log(mined.data!.byteLength > 0);
