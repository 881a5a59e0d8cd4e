"""Serves one model to lakepin's nodes, which then search by prompts or pictures.

    pip install "lakepin[encoder]"
    python -m lakepin.encoder_server sentence-transformers/all-MiniLM-L6-v2
    lakepin serve --encoder robots.frames:embedding=http://127.0.0.1:7997

Use the model that made the column's vectors. This server takes no token, so let only the nodes
reach it.
"""

import argparse
import base64
import io
import json
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Any

from .pictures import as_seen

BODY_BYTES = 16 << 20

Encode = Callable[[Any], list[float]]
"""From a string or a Pillow image to its vector."""


def sentence_transformer(name: str) -> Encode:
    """A model of text, or of text and pictures like CLIP."""
    from sentence_transformers import SentenceTransformer

    model = SentenceTransformer(name)

    def encode(item: Any) -> list[float]:
        # For a model of more than text, the library would fetch a bare string that looks like an
        # address or a path. Some models of text alone, such as static ones, take only bare strings.
        typed = {"text": item} if isinstance(item, str) and model.modalities != ["text"] else item
        return list(model.encode_query([typed], show_progress_bar=False)[0].tolist())

    return encode


def timm_features(name: str) -> Encode:
    """The pooled features of a picture, after the model's own resizing and cropping."""
    import timm
    import torch

    model = timm.create_model(name, pretrained=True, num_classes=0).eval()
    prepare = timm.data.create_transform(**timm.data.resolve_model_data_config(model))

    def encode(item: Any) -> list[float]:
        if isinstance(item, str):
            raise ValueError("it takes only pictures")
        with torch.inference_mode():
            return list(model(prepare(item)[None])[0].tolist())

    return encode


def picture_in(address: str) -> Any:
    """The picture of a `data:` address."""
    from PIL import Image

    try:
        return as_seen(Image.open(io.BytesIO(base64.b64decode(address.partition(";base64,")[2]))))
    # Pillow's decoders have no common error.
    except Exception as cause:
        raise ValueError(cause) from cause


class Server(ThreadingHTTPServer):
    """Encodes one input at a time, since a model uses all cores for each."""

    request_queue_size = 1024

    def __init__(self, address: tuple[str, int], model: str, encode: Encode) -> None:
        super().__init__(address, Handler)
        self.model, self.encode, self.turn = model, encode, threading.Lock()

    def embeddings(self, call: dict[str, Any]) -> dict[str, Any]:
        inputs = [call["input"]] if isinstance(call["input"], str) else call["input"]
        read = picture_in if call.get("modality") == "image" else str
        with self.turn:
            vectors = [self.encode(read(item)) for item in inputs]
        data = [
            {"object": "embedding", "index": at, "embedding": it} for at, it in enumerate(vectors)
        ]
        return {"object": "list", "model": self.model, "data": data}


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Server

    def do_POST(self) -> None:
        length = int(self.headers.get("Content-Length", 0))
        if not 0 < length <= BODY_BYTES:
            return self.send_error(413 if length else 411)
        body, model = self.rfile.read(length), self.server.model
        if self.path not in ("/embeddings", "/v1/embeddings"):
            return self.refuse(404, "post to /v1/embeddings")
        try:
            call = json.loads(body)
            if call.get("model", model) != model:
                return self.refuse(404, f"this server has only {model}")
            answer = self.server.embeddings(call)
        except (AttributeError, LookupError, OSError, TypeError, ValueError) as cause:
            return self.refuse(400, f"{model} cannot encode this: {cause}")
        self.answer(200, answer)

    def refuse(self, status: int, message: str) -> None:
        self.answer(status, {"error": {"message": message}})

    def answer(self, status: int, value: dict[str, Any]) -> None:
        body = json.dumps(value).encode()
        self.send_response(status)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(body)))
        self.end_headers()
        self.wfile.write(body)


def main() -> None:
    parser = argparse.ArgumentParser(
        "python -m lakepin.encoder_server",
        description=__doc__,
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    parser.add_argument("model", help="a model of Sentence Transformers, by its name or folder")
    parser.add_argument("--timm", action="store_true", help="the model is timm's, for pictures")
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=7997)
    options = parser.parse_args()
    try:
        encode = (timm_features if options.timm else sentence_transformer)(options.model)
    except ImportError as cause:
        parser.error(f'{cause}: run pip install "lakepin[encoder]"')
    with Server((options.host, options.port), options.model, encode) as server:
        print(f"listening on http://{options.host}:{server.server_port}", flush=True)
        server.serve_forever()


if __name__ == "__main__":
    main()
