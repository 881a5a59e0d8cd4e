# What the text part stores

## Problem

The typical query uses text only as a filter, so a word must become a set of rows at the cost of one cache hit. Cold,
everything must be found in one wave. Scores need exact lengths and counts, and phrases need positions. The budget is
about 1 µs and 25 bytes for a row of 15 words.

## Options

- **tantivy's segments** round lengths to one byte, and reading a term takes dependent reads (dictionary, then postings).
- **One list of token offsets a term,** counted through the whole segment, would give rows, counts and positions alike,
  and the quickest phrases. But a plain word would then have to read all of it, and the lengths too. Not built.
- **Three entries a term** (chosen): its rows, the rows that repeat it, and its positions. A filter reads the first,
  a score the first two, which are adjacent. A row's positions are found by its rank in the set, so nothing is decoded
  for rows that a phrase does not look at.

## Measured

`examples/text_speed.rs`, ten segments of 1M rows, on a busy machine:

| Text | Bytes a row | Build, µs a row | One word, warm, all ten segments |
|---|---|---|---|
| Notes that repeat within episodes | 10.0 | 0.46 | 13 µs |
| ALFRED sentences in random order | 17.0 | 0.76 | 11 µs |
| 15 Zipf words, never repeated | 30.8 | 1.3 | 11 µs |

The last misses both budgets. It has no runs, and its rare words' gaps take two or three bytes as varints. The header,
which stays in memory, takes 0.02 to 0.07 bytes a row.

A phrase of common words costs 6 to 20 ms over 10M rows the first time, so its set of rows is cached like a word's.
Indexing pairs of common words would remove that cost, at up to one more posting a token. Not built.

## Letters and digits

Rust's `char::is_alphanumeric` also accepts many combining marks, which are not letters by their general category. A
checker that uses `\p{L}\p{N}` would then disagree with us on Indic scripts, so the tokenizer goes by category.
