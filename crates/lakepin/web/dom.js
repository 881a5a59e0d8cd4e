// Builds elements. Strings only ever become text nodes, so a row cannot bring markup.

export const find = (selector) => document.querySelector(selector);

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.flat().filter(Boolean));
  return made;
}

/** A bar that covers `share` of its track, from `start` on. */
export function bar(share, start = 0) {
  const fill = element("span");
  fill.style.width = `${100 * share}%`;
  fill.style.marginLeft = `${100 * start}%`;
  return element("span", { className: "bar" }, fill);
}

export const number = (value) => value.toLocaleString("en");

export const counted = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export const milliseconds = (value) => `${value.toFixed(value < 10 ? 1 : 0)} ms`;

export const time = (iso) => `${iso.slice(0, 19).replace("T", " ")} UTC`;

export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  return `${+(value / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}
