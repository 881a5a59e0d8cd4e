// Finds a row's video on the web, and the moment in it that the row shows.

import { typeOf } from "./sql.js";

const VIDEO_FILE = /\.(mp4|m4v|mov|webm|mkv|ogv)$/i;
const TIME_NAME = /^(video[_.])?(timestamp|time|offset|seconds)(_s|_sec|_seconds|_ms)?$/i;
const FRAME_NAME = /^frame(_index|_number)?$/i;
const RATE_NAME = /^(video[_.])?(fps|frame_rate)$/i;
/** A larger number is a time since 1970, and not one within a video. */
const MAX_SECONDS = 1e6;

/** The value as a URL, if it is one that a browser can safely open. */
export function webAddress(value) {
  const url = typeof value === "string" && URL.parse(value);
  return url && ["http:", "https:"].includes(url.protocol) ? url : null;
}

/** The address that opens a row's video at the row's time, and a label for the link. */
export function videoIn(table, row) {
  const isNumber = (column) => /^(int|long|float|double|decimal)/.test(typeOf(table, column) ?? "");
  const numbers = Object.entries(row).filter(
    ([column, value]) => isNumber(column) && value !== null,
  );
  for (const [column, value] of Object.entries(row)) {
    const url = webAddress(value?.path ?? value);
    if (!url || !(VIDEO_FILE.test(url.pathname) || /video/i.test(column))) continue;
    const fragment = new URLSearchParams(url.hash.slice(1));
    if (fragment.has("t")) return { address: url.href, label: "Play video" };
    const seconds = secondsIn([
      ...Object.entries(value.path ? value : {}),
      ...fragment,
      ...numbers,
    ]);
    if (seconds === undefined) return { address: url.href, label: "Play video" };
    url.hash = `t=${+seconds.toFixed(3)}`;
    const clock = `${Math.floor(seconds / 60)}:${String(Math.floor(seconds % 60)).padStart(2, "0")}`;
    return { address: url.href, label: `Play from ${clock}` };
  }
  return null;
}

/** The time that some named values give: as such, or as a frame's number and a frame rate. */
function secondsIn(values) {
  const named = (pattern) => values.filter(([name, value]) => pattern.test(name) && value !== null);
  const times = named(TIME_NAME).map(([name, time]) => Number(time) / (/_ms$/i.test(name) ? 1000 : 1));
  const byFrame = Number(named(FRAME_NAME)[0]?.[1]) / Number(named(RATE_NAME)[0]?.[1]);
  return [...times, byFrame].find((seconds) => seconds >= 0 && seconds < MAX_SECONDS);
}
