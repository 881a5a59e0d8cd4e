// Builds elements. Strings only ever become text nodes, so a row cannot bring markup.

export const find = (selector) => document.querySelector(selector);

export function element(tag, properties = {}, ...children) {
  const made = Object.assign(document.createElement(tag), properties);
  made.append(...children.flat().filter(Boolean));
  return made;
}

/**
 * Runs `redraw`. If that removes the element that has the focus, its successor with the same `key`
 * gets it, or else the summary of the result does.
 */
export function keepingFocus(redraw) {
  const before = document.activeElement;
  redraw();
  if (before === document.body || before.checkVisibility()) return;
  const controls = [...document.querySelectorAll("button, input")];
  const successor = before.key && controls.find(({ key }) => key === before.key);
  (successor || find("#summary")).focus({ preventScroll: true });
}

/** A track with some stretches filled in. Each is its start and its length, as shares of the track. */
export function bar(...stretches) {
  const fill = ([start, length]) => {
    const span = element("span");
    Object.assign(span.style, { left: `${100 * start}%`, width: `${100 * length}%` });
    return span;
  };
  return element("span", { className: "bar" }, stretches.map(fill));
}

export const number = (value) => value.toLocaleString("en");

export const counted = (value, noun) => `${number(value)} ${noun}${value === 1 ? "" : "s"}`;

export const milliseconds = (value) => `${value.toFixed(value < 10 ? 1 : 0)} ms`;

/** It keeps the milliseconds, so that a snapshot's time picks that snapshot when it is typed in. */
export const time = (iso) => iso.replace("T", " ").replace("Z", " UTC");

export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(Math.max(value, 1)) / 3));
  return `${+(value / 1000 ** power).toPrecision(3)} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}
