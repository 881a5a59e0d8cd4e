"""The encoder server that lakepin ships, with real models."""

import base64
import struct
import zlib

import numpy as np
import pyarrow as pa
import pytest
import requests
from harness import Service
from harness.encoders import real_encoder
from text_prompt import NOTES

import lakepin


def png(pixels):
    def chunk(kind, data):
        return (
            struct.pack(">I", len(data)) + kind + data + struct.pack(">I", zlib.crc32(kind + data))
        )

    header = struct.pack(">IIBBBBB", pixels.shape[1], pixels.shape[0], 8, 2, 0, 0, 0)
    lines = zlib.compress(b"".join(b"\0" + line.astype(np.uint8).tobytes() for line in pixels))
    parts = [chunk(b"IHDR", header), chunk(b"IDAT", lines), chunk(b"IEND", b"")]
    return b"\x89PNG\r\n\x1a\n" + b"".join(parts)


def scene(kind, shift=0):
    """One of six patterns, as a camera that has moved by `shift` pixels sees it."""
    y, x = np.mgrid[:240, :320] + shift
    rings = np.hypot(x - 160, y - 120)
    shape = [x // 20, y // 20, x // 30 + y // 30, rings // 15, rings < 70, (x + y) // 8][kind] % 2
    colour = np.random.default_rng(kind).integers(100, 256, size=3)
    return png(shape[..., None] * colour)


def searchable(lake, name, url, rows):
    service = Service(lake, nodes=1, LAKEPIN_ENCODER=f"{name}:embedding={url}")
    service.index(lake.create_table(name, pa.table(rows)), "--vector=embedding", "--metric=cosine")
    return lakepin.Client(service.urls).table(name)


def test_a_sentence_finds_the_note_that_means_the_same(lake, encoder, tmp_path):
    model = "sentence-transformers/all-MiniLM-L6-v2"
    with real_encoder(tmp_path, model) as url:
        # The rows are embedded by another implementation of that model.
        rows = {"note": NOTES, "embedding": list(encoder(NOTES))}
        table = searchable(lake, "robots.notes", url, rows)

        def best(**query):
            return table.search(**query, deadline_ms=60_000).to_list()[0]

        assert "mug tipped" in best(prompt="it spilled a drink")["note"]
        assert "battery" in best(prompt="out of power")["note"]
        assert best(prompt=NOTES[1])["_score"] < 1e-4
        assert table.search(prompt="a", deadline_ms=60_000).model == model
        with pytest.raises(lakepin.BadRequest, match="cannot encode this"):
            best(image=scene(0))


def test_a_picture_finds_its_scene_from_another_angle(lake, tmp_path):
    with real_encoder(tmp_path, "resnet18.a1_in1k", "--timm") as url:
        pictures = [
            f"data:image/png;base64,{base64.b64encode(scene(it)).decode()}" for it in range(6)
        ]
        reply = requests.post(f"{url}/v1/embeddings", json={"input": pictures, "modality": "image"})
        rows = {"kind": range(6), "embedding": [it["embedding"] for it in reply.json()["data"]]}
        table = searchable(lake, "robots.scenes", url, rows)
        for kind in range(6):
            hit = table.search(image=scene(kind, shift=9), deadline_ms=60_000).to_list()[0]
            assert hit["kind"] == kind and hit["_score"] > 1e-4
        for query in [{"prompt": "stripes"}, {"image": scene(0)[:200]}]:
            with pytest.raises(lakepin.BadRequest, match="cannot encode this"):
                table.search(**query, deadline_ms=60_000)
