"""Text queries and BM25, as naively as they can be written."""

import math
import unicodedata

import regex

UNSPACED = "".join(
    rf"\p{{Script={script}}}"
    for script in ("Han", "Hiragana", "Katakana", "Hangul", "Thai", "Lao", "Khmer", "Myanmar")
)
ALONE = rf"[\p{{L}}&&[{UNSPACED}ー]]"
FOLDED_TOKEN = regex.compile(rf"(?V1){ALONE}\p{{M}}*|[[\p{{L}}\p{{N}}\p{{M}}]--{ALONE}]+")
ITEM = regex.compile(r'(?<![^\s(])-(?=[\p{L}"(])|[()]|"[^"]*"|[^\s()"]+')


class Joined(list):
    """The tokens of a list of strings. A phrase lies within one of its `parts`."""

    def __init__(self, parts):
        super().__init__(token for part in parts for token in part)
        self.parts = parts


def tokens(text, plain=False):
    if isinstance(text, list):
        return Joined([tokens(part, plain) for part in text if part is not None])
    if plain:
        runs = regex.findall(r"[\p{L}\p{N}]+", unicodedata.normalize("NFC", text))
        return [run.lower() for run in runs]
    shown = regex.sub(r"\p{Default_Ignorable_Code_Point}", "", text)
    caseless = unicodedata.normalize("NFD", unicodedata.normalize("NFKC", shown).casefold())
    bare = regex.sub("[\u0300-\u036f]", "", caseless)
    return FOLDED_TOKEN.findall(unicodedata.normalize("NFC", bare))


def parse(query, plain=False):
    """A tree of ("any", parts), ("all", parts), ("not", [part]) and ("phrase", tokens)."""
    items = [
        item for item in ITEM.findall(query) if item in "()" or tokens(item, plain) or item == "-"
    ]

    def alternatives():
        sides = [[]]
        while items and (item := items.pop(0)) != ")":
            if item == "OR":
                sides.append([])
            elif item != "AND":
                sides[-1].append(one(item))
        return "any", [("all", side) for side in sides]

    def one(item):
        if item in ("NOT", "-"):
            return "not", [one(items.pop(0))]
        if item == "(":
            return alternatives()
        *others, last = tokens(item, plain)
        return "phrase", [*others, last + "*" * item.rstrip('"').endswith("*")]

    return alternatives()


def evaluate(tree, holds):
    """Whether a row meets `tree`, given whether it `holds` a phrase. It works on arrays too."""
    kind, parts = tree
    if kind == "phrase":
        return holds(parts)
    met = sum(evaluate(part, holds) for part in parts)
    return {"any": met > 0, "all": met == len(parts), "not": met == 0}[kind]


def scored(tree, wanted=True):
    """The distinct tokens that are not excluded."""
    kind, parts = tree
    if kind == "phrase":
        return set(parts) if wanted else set()
    return set().union(*(scored(part, wanted != (kind == "not")) for part in parts))


def count(row, phrase):
    """How often the tokens of `row` hold `phrase`, whose last token may be a prefix."""
    if isinstance(row, Joined):
        return sum(count(part, phrase) for part in row.parts)
    *others, last = phrase
    if not others and not last.endswith("*"):
        return row.count(last)
    return sum(
        row[at - len(others) : at] == others
        and (row[at].startswith(last[:-1]) if last.endswith("*") else row[at] == last)
        for at in range(len(others), len(row))
    )


def bm25(columns, query, plain=False):
    """The score of each row of the tokenized `columns`, or None where it does not match."""
    tree = parse(query, plain)
    scorers = [_scorer(column, sorted(scored(tree))) for column in columns]

    def score(texts):
        present = [text for text in texts if text is not None]
        if present and evaluate(tree, lambda phrase: any(count(t, phrase) for t in present)):
            return sum(scorer(text or []) for scorer, text in zip(scorers, texts, strict=True))
        return None

    return [score(texts) for texts in zip(*columns, strict=True)]


def _scorer(column, terms):
    present = [row for row in column if row is not None]
    mean_length = sum(map(len, present)) / max(len(present), 1)
    holders = {term: sum(count(row, [term]) > 0 for row in present) for term in terms}

    def weight(row, term):
        rarity = math.log(1 + (len(present) - holders[term] + 0.5) / (holders[term] + 0.5))
        times = count(row, [term])
        return times and rarity * times * 2.2 / (
            times + 1.2 * (0.25 + 0.75 * len(row) / mean_length)
        )

    return lambda row: sum(weight(row, term) for term in terms)
