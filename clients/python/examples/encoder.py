"""Sentence embeddings from an ONNX model on Hugging Face, on the CPU and without PyTorch.

pip install huggingface_hub onnxruntime "tokenizers>=1"
"""

from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from os import cpu_count

import numpy as np
import numpy.typing as npt
import onnxruntime
from huggingface_hub import hf_hub_download
from tokenizers import Padding, Tokenizer, Truncation

# The ONNX export of sentence-transformers/all-MiniLM-L6-v2.
DEFAULT_MODEL = "Xenova/all-MiniLM-L6-v2"
BATCH_TEXTS = 64
MAX_TOKENS = 256


class Encoder:
    """Turns texts into unit vectors: the mean of the model's vectors for their tokens."""

    def __init__(self, model: str = DEFAULT_MODEL) -> None:
        tokenizer = Tokenizer.from_file(hf_hub_download(model, "tokenizer.json"))
        tokenizer.padding, tokenizer.truncation = Padding(), Truncation(MAX_TOKENS)
        self.tokenizer = tokenizer.compile()
        options = onnxruntime.SessionOptions()
        options.intra_op_num_threads = 1
        weights = hf_hub_download(model, "onnx/model.onnx")
        self.session = onnxruntime.InferenceSession(weights, options, ["CPUExecutionProvider"])

    def __call__(self, texts: Sequence[str]) -> npt.NDArray[np.float32]:
        # Texts of like length need little padding.
        ordered = sorted(set(texts), key=lambda text: (len(text), text))
        batches = [ordered[at : at + BATCH_TEXTS] for at in range(0, len(ordered), BATCH_TEXTS)]
        with ThreadPoolExecutor(cpu_count()) as pool:
            vectors = np.concatenate(list(pool.map(self._encode, batches)))
        row_of = {text: row for row, text in enumerate(ordered)}
        return vectors[[row_of[text] for text in texts]]

    def _encode(self, texts: list[str]) -> npt.NDArray[np.float32]:
        tokens = self.tokenizer.encode_batch(texts)
        mask = np.array([text.attention_mask for text in tokens])
        inputs = {
            "input_ids": np.array([text.ids for text in tokens]),
            "attention_mask": mask,
            "token_type_ids": np.zeros_like(mask),
        }
        wanted = {slot.name: inputs[slot.name] for slot in self.session.get_inputs()}
        sums = (self.session.run(None, wanted)[0] * mask[..., None]).sum(axis=1)
        return np.asarray(sums / np.linalg.norm(sums, axis=1, keepdims=True), np.float32)
