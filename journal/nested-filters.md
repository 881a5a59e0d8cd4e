# Lengths, null structs and lists of structs

## Problem

`len(tags)`, `pose IS NULL` and `detections.label` were refused. A list's filter part holds each distinct element's rows, so it knows nothing of repeated or
null elements. A null `pose.x` does not tell whether `pose` is null. Indexes that exist had to stay readable, and must not answer these from data that they lack.

## Options

None was timed. They were judged by what an older index would answer.

| Option | Outcome |
|---|---|
| Lengths as further keys in the list's own part | Changes the format, and facets and ranges would have to pass over those keys |
| A hidden part that only new segments have | A missing part counts as null, so old segments would give wrong answers, or a refusal would depend on which segments a query meets |
| The user declares `--filter 'len(tags)'` | Right, but `--filter tags` is what people write, and it would still refuse |
| A further filter column for each list and struct, under the negative of its field id | Chosen |

## Choice

The shape is an ordinary filter column of the definition, so segments, runs, merges and `verify` need no new code, and the format stays. An older definition lacks it,
and the filter is refused before any segment is asked. `index create` ignores shapes when it compares, so a script that repeats it keeps working.

A shape is read from the levels of a leaf that is read anyway. Reading the struct's first leaf was simpler, but for `image.path` that is the pictures.

A field in a list of structs is projected as the list of its values, and indexed as any list. A field that was added later is not null in older rows, but a list of nulls,
so segments that lack it are not reused for it.
