"""Text queries and BM25, as naively as they can be written."""

import math
import re
import unicodedata
from itertools import groupby


def tokens(text):
    runs = groupby(unicodedata.normalize("NFC", text), lambda c: unicodedata.category(c)[0] in "LN")
    return ["".join(run).lower() for is_token, run in runs if is_token]


def parse(query):
    """The sides of the `OR`, each a list of (excluded, is a phrase, tokens)."""
    sides = [[]]
    for minus, phrase, word in re.findall(r'(-?)(?:"([^"]*)"|(\S+))', query):
        if word == "OR" and not minus:
            sides.append([])
        elif found := tokens(phrase or word):
            sides[-1].append((bool(minus), bool(phrase), found))
    return sides


def holds(row, is_phrase, wanted):
    if is_phrase:
        return any(row[at : at + len(wanted)] == wanted for at in range(len(row)))
    return all(token in row for token in wanted)


def bm25(rows, query):
    """The score of each of the tokenized `rows`, or None where it does not match."""
    sides = parse(query)
    present = [row for row in rows if row is not None]
    mean_length = sum(map(len, present)) / max(len(present), 1)
    terms = {term for side in sides for minus, _, found in side if not minus for term in found}
    holders = {term: sum(term in row for row in present) for term in sorted(terms)}

    def weight(row, term):
        rarity = math.log(1 + (len(present) - holders[term] + 0.5) / (holders[term] + 0.5))
        count = row.count(term)
        return rarity * count * 2.2 / (count + 1.2 * (0.25 + 0.75 * len(row) / mean_length))

    def score(row):
        if row is not None and any(
            all(holds(row, is_phrase, found) != minus for minus, is_phrase, found in side)
            for side in sides
        ):
            return sum(weight(row, term) for term in holders if term in row)
        return None

    return [score(row) for row in rows]
