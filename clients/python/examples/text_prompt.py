"""Search by a text prompt without an encoder on the nodes: embed rows and prompts with one model.

With a cluster running on the same catalog:

    python text_prompt.py "the robot spilled a drink" \
        --catalog sqlite:////tmp/lake/catalog.db --warehouse file:///tmp/lake
"""

import argparse
import subprocess

import pyarrow as pa
from encoder import DEFAULT_MODEL, Encoder
from pyiceberg.catalog import load_catalog

import lakepin

TABLE = "robots.notes"
NOTES = [
    "coffee ran over the table when the mug tipped",
    "the drawer jammed half way",
    "folded the towel in thirds",
    "lost its grip on the screwdriver",
    "battery ran flat in the corridor",
    "glare blinded the wrist camera",
]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("prompt")
    parser.add_argument("--catalog", required=True)
    parser.add_argument("--warehouse", required=True)
    parser.add_argument("--model", default=DEFAULT_MODEL, help="an ONNX model on Hugging Face")
    options = parser.parse_args()

    # Any function from texts to vectors will do, such as SentenceTransformer(name).encode.
    embed = Encoder(options.model)

    catalog = load_catalog("default", uri=options.catalog, warehouse=options.warehouse)
    if not catalog.table_exists(TABLE):
        rows = pa.table({"note": NOTES, "embedding": list(embed(NOTES))})
        catalog.create_namespace_if_not_exists("robots")
        catalog.create_table(TABLE, rows.schema).append(rows)
        create = ["lakepin", "index", "create", TABLE, f"--catalog={options.catalog}", "--wait"]
        subprocess.run([*create, "--vector=embedding", "--metric=cosine"], check=True)

    hits = lakepin.Client().table(TABLE).search(vector=embed([options.prompt])[0], limit=3)
    for hit in hits.to_list():
        print(f"{hit['_score']:.3f}  {hit['note']}")


if __name__ == "__main__":
    main()
