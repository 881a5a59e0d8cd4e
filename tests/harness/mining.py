"""`mine` over plain HTTP, and what a naive version of it gives."""

import json
from collections import Counter

import numpy as np
import pyarrow as pa

from .service import Refused, name_of


def post(service, table, node=0, headers=None, **request):
    url = f"{service.urls[node]}/v1/tables/{name_of(table)}/mine"
    response = service.http.post(url, json=request, headers=headers, stream=True)
    if not response.ok:
        raise Refused(response)
    return response


def mine(service, table, node=0, **request):
    return pa.ipc.open_stream(post(service, table, node, **request).content).read_all()


def notes_in(reader):
    """Each note of a stream, as its key and its value."""
    for _, metadata in reader.iter_batches_with_custom_metadata():
        yield from ((key.decode(), json.loads(text)) for key, text in (metadata or {}).items())


def ranking(oracle, request):
    """The rows of the search, best first, as (index, score)."""
    ranked = oracle.ranking(request)
    if not (column := request.get("distinct_by")):
        return ranked
    values, leaders = oracle.rows[column].to_pylist(), {}
    for hit in ranked:
        leaders.setdefault(values[hit[0]], hit)
    return list(leaders.values())


def hits(oracle, request):
    """Compares each row with every hit before it."""
    ranked, limit = ranking(oracle, request), request.get("limit", 10)
    least, kept, counts = request.get("min_separation"), [], Counter()
    [(column, most)] = request.get("per", {oracle.key: 1}).items()
    values = oracle.rows[column].to_pylist()
    if least:
        vectors = points(oracle, request)
        held = np.empty((min(limit, len(ranked)), vectors.shape[1]))
    for row, score in ranked:
        if len(kept) == limit:
            break
        if counts[values[row]] == most:
            continue
        if least:
            if not (((held[: len(kept)] - vectors[row]) ** 2).sum(axis=1) >= least).all():
                continue
            held[len(kept)] = vectors[row]
        counts[values[row]] += 1
        kept.append((row, score))
    return kept


def points(oracle, request):
    """The rows' vectors, scaled so that a squared distance is a score."""
    vectors = oracle.vectors(request["vector"].get("column", oracle.vector))
    if oracle.metric == "l2":
        return vectors
    return vectors / np.linalg.norm(vectors, axis=1, keepdims=True) / np.sqrt(2)


def clips(oracle, found, by, order, around=None, before=0, after=0, merge=True):
    """The rows around the `found` hits, as (index, score, clip)."""
    before, after = (around, around) if around is not None else (before, after)
    keys, values = oracle.rows[by].to_pylist(), oracle.rows[order].to_pylist()
    rows_of, spans_of, merged = {}, {}, []
    for row, (key, value) in enumerate(zip(keys, values, strict=True)):
        if key is not None and value is not None:
            rows_of.setdefault(key, []).append(row)
    for rank, (row, _) in enumerate(found):
        if keys[row] is None or values[row] is None:
            merged.append((rank, [row]))
        else:
            span = [values[row] - before, values[row] + after, rank]
            spans_of.setdefault(keys[row], []).append(span)
    for key, spans in spans_of.items():
        joined = []
        for start, end, rank in sorted(spans):
            if merge and joined and start <= joined[-1][1]:
                joined[-1][1:] = max(end, joined[-1][1]), min(rank, joined[-1][2])
            else:
                joined.append([start, end, rank])
        for start, end, rank in joined:
            rows = [row for row in rows_of[key] if start <= values[row] <= end]
            merged.append((rank, sorted(rows, key=lambda row: values[row])))
    scores, rows_in_clips = dict(found), []
    for clip, (rank, rows) in enumerate(sorted(merged)):
        own = scores if merge else dict([found[rank]])
        rows_in_clips += [(row, own.get(row), clip) for row in rows]
    return rows_in_clips
