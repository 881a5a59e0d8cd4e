"""Labels for some rows and groups of the table that `features.py` searches, and its episodes."""

import random
import subprocess

import pyarrow as pa

from common.deployment import answers
from features.frames import Frames

NAME, EPISODES = "labels.labels", "labels.episodes"
KEYS = 100_000
EPISODE_ROWS, KINDS = 200, 20


def create(table: Frames) -> None:
    """`KEYS` rows have slipped, and as many groups, of which an eighth of the table's are some."""
    rng, rows = random.Random(1), table.rows
    keys = rng.sample(range(max(rows, 3 * KEYS)), 3 * KEYS)
    columns = {
        "row_key": [table.key_of(number) for number in keys],
        "group_key": rng.sample(range(8 * KEYS), 3 * KEYS),
        "grasp": ["slip", "firm", "miss"] * KEYS,
    }
    serve(table, NAME, pa.table(columns))
    if table.has_episodes:
        episodes = range(rows // EPISODE_ROWS + 1)
        kinds = [f"kind {rng.randrange(KINDS)}" for _ in episodes]
        serve(table, EPISODES, pa.table({table.group: episodes, "kind": kinds}))


def serve(table: Frames, name: str, rows: pa.Table) -> None:
    """All its columns are filter columns."""
    catalog = table.catalog()
    if not catalog.table_exists(name):
        catalog.create_namespace_if_not_exists(name.partition(".")[0])
        with table.fast_store():
            catalog.create_table(name, rows.schema).append(rows)
            declare = [
                "index",
                "create",
                name,
                table.table[1],
                f"--filter={','.join(rows.column_names)}",
            ]
            environment = table.environment("operator")
            subprocess.run([table.lakepin, *declare, "--wait"], env=environment, check=True)
    table.wait_for(lambda url: answers(f"{url}/v1/tables/{name}/search", "POST", {"limit": 0}))


def slipped(column: str, key: str, also: str = "TRUE") -> str:
    """The filter for the rows whose `column` is the `key` of a label."""
    return f"{column} IN (SELECT {key} FROM {NAME} WHERE grasp = 'slip' AND {also})"
