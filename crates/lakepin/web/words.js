// Marks a query's words in a text. It follows the index's rules for words, but decides no match.

import { element } from "./dom.js";

const SCRIPTS = ["Han", "Hiragana", "Katakana", "Hangul", "Thai", "Lao", "Khmer", "Myanmar"];
const ALONE = `[\\p{L}&&[${SCRIPTS.map((script) => `\\p{sc=${script}}`).join("")}ーｰ]]`;
const FOLDED_WORD = new RegExp(`${ALONE}[\\p{M}ﾞﾟ]*|[[\\p{L}\\p{N}\\p{M}]--${ALONE}]+`, "gv");
const PLAIN_WORD = /[\p{L}\p{N}]+/gu;
const ITEM = /(?<![^\s(（])-(?=[\p{L}"“”„(（])|[()（）]|["“”„][^"“”„]*["“”„]\*?|[^\s()（）"“”„]+/gu;

/** `text` as strings and `mark` elements. `column` says whether its words are `plain` or `stem`med. */
export function marked(text, query, column) {
  const shown = text.normalize("NFC");
  const found = tokens(shown, column);
  const isMarked = found.map(() => false);
  const typed = query.text.normalize("NFC");
  const words = () => tokens(typed, column).map(({ word }) => `"${word}"`);
  for (const phrase of wantedPhrases(query.any_word ? words().join(" ") : typed, column)) {
    found.forEach((_, first) => {
      const holds = phrase.every((test, at) => found[first + at] && test(found[first + at].word));
      if (holds) isMarked.fill(true, first, first + phrase.length);
    });
  }
  const parts = [];
  let done = 0;
  for (const { start, end } of found.filter((_, at) => isMarked[at])) {
    if (end <= done) continue;
    if (start === done && parts.length > 0) parts.at(-1).append(shown.slice(start, end));
    else parts.push(shown.slice(done, start), element("mark", {}, shown.slice(start, end)));
    done = end;
  }
  return [...parts, shown.slice(done)];
}

/** Each word of `text`, with where it lies. One character, such as ½, may give several. */
function tokens(text, { plain }) {
  return [...text.matchAll(plain ? PLAIN_WORD : FOLDED_WORD)].flatMap(({ 0: typed, index }) => {
    const words = plain ? [typed.toLowerCase()] : (fold(typed).match(FOLDED_WORD) ?? []);
    return words.map((word) => ({ word, start: index, end: index + typed.length }));
  });
}

/** JavaScript has no case folding, but going through upper case comes close. */
function fold(text) {
  const caseless = text.normalize("NFKC").toUpperCase().toLowerCase().replaceAll("ς", "σ");
  return caseless
    .normalize("NFD")
    .replace(/[\u0300-\u036f]/g, "")
    .normalize("NFC");
}

/** The words and phrases that `query` asks for and does not exclude, each as a test a word. */
function wantedPhrases(query, column) {
  const stem = column.stem ? roughStem : (word) => word;
  const [phrases, groups] = [[], [false]];
  let isExcluded = false;
  for (const item of query.match(ITEM) ?? []) {
    if (item === "NOT" || item === "-") {
      isExcluded = !isExcluded;
      continue;
    }
    if ("(（".includes(item)) groups.push(isExcluded);
    else if (")）".includes(item)) groups.pop();
    else if (!isExcluded && item !== "AND" && item !== "OR") {
      const isPrefix = /\*["“”„]?$/.test(item);
      const toTest = ({ word }, at, all) =>
        isPrefix && at === all.length - 1
          ? (other) => other.startsWith(word) || stem(other) === stem(word)
          : (other) => stem(other) === stem(word);
      phrases.push(tokens(item, column).map(toTest));
    }
    isExcluded = groups.at(-1);
  }
  return phrases;
}

/** Close enough to the index's stemmer to mark words by. */
const roughStem = (word) => word.replace(/(?<=..)(ing|ed|es|e|s|ly)$/, "").replace(/(.)\1$/, "$1");
