"""The shipped encoder takes text as text, and a picture as a viewer shows it."""

import json
import os
import subprocess

import numpy as np
import pytest
import requests
from harness.encoders import real_encoder, torch_python
from harness.processes import REPOSITORY

# Saves a small CLIP and a static model with random weights, and pictures as the client sends them.
PREPARE = """
import json, random, string, tokenizers, torch, transformers as t
from lakepin.pictures import in_base64
from PIL import Image
from sentence_transformers import SentenceTransformer, models

torch.manual_seed(0)
letters = string.ascii_lowercase + string.digits + string.punctuation
words = [*letters, *(it + "</w>" for it in letters), "<|startoftext|>", "<|endoftext|>"]
size = dict(hidden_size=32, intermediate_size=32, num_hidden_layers=1, num_attention_heads=2)
text = size | dict(vocab_size=len(words), bos_token_id=len(words) - 2, eos_token_id=len(words) - 1)
config = t.CLIPConfig(text_config=text, vision_config=size, projection_dim=16)
t.CLIPModel(config).save_pretrained("parts")
tokenizer = t.CLIPTokenizer({word: at for at, word in enumerate(words)}, [], model_max_length=77)
t.CLIPProcessor(t.CLIPImageProcessor(), tokenizer).save_pretrained("parts")
SentenceTransformer(modules=[models.CLIPModel("parts")]).save("clip")

plain, exif = Image.linear_gradient("L"), Image.Exif()
exif[0x112] = 6
plain.save("plain.png")
plain.transpose(Image.Transpose.ROTATE_90).save("turned.png", exif=exif)
plain.convert("I").point(lambda it: it * 257).convert("I;16").save("deep.png")
Image.merge("LA", [plain.point(lambda _: 0), plain.point(lambda it: 255 - it)]).save("clear.png")
Image.frombytes("RGB", (1600, 1600), random.Random(0).randbytes(3 * 1600**2)).save("large.jpg")
Image.open("large.jpg").crop((0, 0, 300, 300)).save("whole.png")
whole = open("whole.png", "rb").read()
sent = {"damaged": in_base64(whole[:100_000].ljust(len(whole), bytes(1)))}
for name in "plain.png", "turned.png", "deep.png", "clear.png", "large.jpg":
    sent |= {name: in_base64(name), f"opened {name}": in_base64(Image.open(name))}
json.dump(sent, open("sent.json", "w"))

tokens = tokenizers.Tokenizer(tokenizers.models.WordLevel({"?": 0, "cup": 1, "lid": 2}, "?"))
SentenceTransformer(modules=[models.StaticEmbedding(tokens, embedding_dim=16)]).save("static")
"""


# Prints what the client makes of changed photos. Cameras record the size, and editors may not.
CHANGE = """
import lakepin
from lakepin.pictures import in_base64
from PIL import Image, ImageOps

plain, exif = Image.linear_gradient("L").resize((30, 40)), Image.Exif()
exif[0x112] = 6
plain.rotate(90, expand=True).save("unsized.png", exif=exif)
exif[0x8769] = {0xA002: 40, 0xA003: 30}
plain.rotate(90, expand=True).save("sized.png", exif=exif)
for photo in map(Image.open, ["sized.png", "unsized.png"]):
    fixed = ImageOps.exif_transpose(photo)
    for changed in photo.rotate(-90, expand=True), photo.convert("RGB"), fixed.convert("RGB"):
        try:
            print("upright" if in_base64(changed) == in_base64(plain) else "wrong")
        except lakepin.BadRequest:
            print("refused")
"""


def run(code, folder):
    environment = os.environ | {"PYTHONPATH": str(REPOSITORY / "clients" / "python" / "src")}
    command = [torch_python(), "-c", code]
    return subprocess.check_output(command, cwd=folder, env=environment, text=True)


@pytest.fixture(scope="module")
def sent(module_folder):
    run(PREPARE, module_folder)
    pictures = json.loads((module_folder / "sent.json").read_text())
    return {name: f"data:image/png;base64,{text}" for name, text in pictures.items()}


@pytest.fixture(scope="module")
def url(module_folder, sent):
    with real_encoder(module_folder, module_folder / "clip") as url:
        yield url


def post(url, text, **call):
    return requests.post(f"{url}/embeddings", json={"input": [text]} | call)


def vector(url, text, **call):
    reply = post(url, text, **call)
    assert reply.ok, reply.text
    return reply.json()["data"][0]["embedding"]


def test_a_prompt_that_names_a_picture_stays_text(url, sent, module_folder):
    """S34."""
    picture = vector(url, sent["plain.png"], modality="image")
    for prompt in str(module_folder / "plain.png"), f"{url}/plain.png", sent["plain.png"]:
        assert not np.allclose(vector(url, prompt), picture)
    assert "GET /plain.png" not in (module_folder / "encoder.log").read_text()


@pytest.mark.parametrize("form", ["", "opened "])
@pytest.mark.parametrize("name", ["turned.png", "deep.png", "clear.png"])
def test_pictures_that_look_the_same_have_one_vector(url, sent, name, form):
    """W152."""
    found, plain = (vector(url, sent[it], modality="image") for it in (form + name, "plain.png"))
    assert np.allclose(found, plain, atol=1e-4)


def test_a_photo_that_was_turned_upright_is_not_turned_again(tmp_path):
    """W152b."""
    assert run(CHANGE, tmp_path).split() == [*["upright"] * 3, "refused", "refused", "upright"]


def test_a_static_model_takes_prompts(sent, module_folder, tmp_path):
    """B155."""
    with real_encoder(tmp_path, module_folder / "static") as url:
        assert vector(url, "cup") != vector(url, "lid")
        assert vector(url, str(module_folder / "plain.png")) == vector(url, "?")


def test_an_opened_photo_fits_a_request_as_its_file_does(sent):
    assert len(sent["opened large.jpg"]) < 8 << 20


def test_a_damaged_picture_is_refused(url, sent):
    """H92."""
    assert post(url, sent["damaged"], modality="image").status_code == 400
