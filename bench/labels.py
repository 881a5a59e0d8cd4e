"""A table of labels for some rows and groups of the one that `features.py` searches."""

import random
import subprocess

import pyarrow as pa

from deployment import answers
from frames import Frames

NAME = "labels.labels"
KEYS = 100_000


def create(table: Frames) -> None:
    """`KEYS` rows have slipped, and as many groups, of which an eighth of the table's are some."""
    rng, catalog, rows = random.Random(1), table.catalog(), table.rows
    if not catalog.table_exists(NAME):
        keys = rng.sample(range(max(rows, 3 * KEYS)), 3 * KEYS)
        columns = {
            "row_key": [table.key_of(number) for number in keys],
            "group_key": rng.sample(range(8 * KEYS), 3 * KEYS),
            "grasp": ["slip", "firm", "miss"] * KEYS,
        }
        catalog.create_namespace_if_not_exists(NAME.partition(".")[0])
        with table.fast_store():
            catalog.create_table(NAME, pa.table(columns).schema).append(pa.table(columns))
            declare = ["index", "create", NAME, table.table[1], f"--filter={','.join(columns)}"]
            environment = table.environment("operator")
            subprocess.run([table.lakepin, *declare, "--wait"], env=environment, check=True)
    table.wait_for(lambda url: answers(f"{url}/v1/tables/{NAME}/search", "POST", {"limit": 0}))


def slipped(column: str, key: str, also: str = "TRUE") -> str:
    """The filter for the rows whose `column` is the `key` of a label."""
    return f"{column} IN (SELECT {key} FROM {NAME} WHERE grasp = 'slip' AND {also})"
