"""Text queries by docs/text.md, for the part of the grammar that has no parentheses."""

import math
import re
import unicodedata
from functools import cache

import numpy as np


@cache
def tokens_of(text):
    plain = re.sub("[\u0300-\u036f]", "", unicodedata.normalize("NFKD", text).casefold())
    return tuple(re.findall(r"\w+", plain))


@cache
def occurrences(term, text):
    """Of a word, a phrase or a prefix."""
    tokens, wanted = tokens_of(text), tokens_of(term)
    if term.endswith("*"):
        return sum(token.startswith(wanted[0]) for token in tokens)
    return sum(tokens[start : start + len(wanted)] == wanted for start in range(len(tokens)))


def search(column, text):
    """Which rows match, and each row's BM25."""
    is_text = column.is_valid().to_numpy()
    encoded = column.fill_null("").combine_chunks().dictionary_encode()
    texts, text_of_row = encoded.dictionary.to_pylist(), encoded.indices.to_numpy()

    def counts(term):
        return np.array([occurrences(term, it) for it in texts])[text_of_row]

    def holds(term):
        return (counts(term) > 0) != term.startswith("-")

    parts = text["query"].split(" " if text.get("mode") == "any" else " OR ")
    alternatives = [re.findall(r'"[^"]*"|\S+', part) for part in parts]
    matches = np.any(
        [np.all([holds(it) for it in terms], axis=0) for terms in alternatives], axis=0
    )

    wanted = [term for terms in alternatives for term in terms if not term.startswith("-")]
    lengths = np.array([len(tokens_of(it)) for it in texts])[text_of_row]
    damping, scores = 1.2 * (0.25 + 0.75 * lengths / lengths[is_text].mean()), np.zeros(len(column))
    for token in sorted({word for term in wanted for word in term.strip('"').lower().split()}):
        tf = counts(token)
        df = np.count_nonzero(tf)
        scores += math.log(1 + (is_text.sum() - df + 0.5) / (df + 0.5)) * tf * 2.2 / (tf + damping)
    return matches & is_text, scores
