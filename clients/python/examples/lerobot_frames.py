"""From one failed grasp to a training set, in a table of LeRobot's shape.

LeRobot's column names hold dots, so filters quote them. With a cluster running on the same catalog:

    python lerobot_frames.py --catalog sqlite:////tmp/lake/catalog.db --warehouse file:///tmp/lake
"""

import argparse
import subprocess

import numpy as np
import pyarrow as pa
from pyiceberg.catalog import load_catalog

import lakepin

TABLE = "lerobot.frames"
TASKS = ["pick up the red cube", "open the top drawer", "fold the towel"]
EPISODE_FRAMES, JOINTS, FRAMES_A_SECOND = 60, 14, 30


def recording(first_episode: int, episodes: int) -> pa.Table:
    """Made-up episodes, each a random walk of the joints. Every fourth fails."""
    rng = np.random.default_rng(first_episode)
    index = np.arange(episodes * EPISODE_FRAMES) + first_episode * EPISODE_FRAMES
    episode, frame = np.divmod(index, EPISODE_FRAMES)
    actions = rng.normal(0, 0.05, (episodes, EPISODE_FRAMES, JOINTS))
    states = rng.normal(0, 1, (episodes, 1, JOINTS)) + actions.cumsum(axis=1)
    return pa.table(
        {
            "index": index,
            "episode_index": episode,
            "frame_index": frame,
            "timestamp": (frame / FRAMES_A_SECOND).astype(np.float32),
            "task": [TASKS[number % len(TASKS)] for number in episode],
            "observation.state": list(states.reshape(-1, JOINTS).astype(np.float32)),
            "action": list(actions.reshape(-1, JOINTS).astype(np.float32)),
            "next.success": episode % 4 != 0,
        }
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--catalog", required=True)
    parser.add_argument("--warehouse", required=True)
    parser.add_argument("--output", default="cube-failures.parquet")
    options = parser.parse_args()

    catalog = load_catalog("default", uri=options.catalog, warehouse=options.warehouse)
    catalog.create_namespace_if_not_exists("lerobot")
    rows = recording(0, 100)
    table = catalog.create_table(TABLE, rows.schema)
    table.append(rows)
    columns = [
        '--vector="observation.state"',
        "--metric=l2",
        "--text=task",
        '--filter=index,episode_index,"next.success"',
    ]
    create = ["lakepin", "index", "create", TABLE, f"--catalog={options.catalog}", "--wait"]
    subprocess.run(create + columns, check=True)

    frames = lakepin.Client().table(TABLE)
    table.append(recording(100, 20))
    # The last frame of episode 108, which was written just now.
    similar = frames.search(
        like=f"index = {109 * EPISODE_FRAMES - 1}",
        text="cube",
        filter='NOT "next.success"',
        distinct_by="episode_index",
        select=["episode_index", "timestamp", "task", '"next.success"'],
        limit=5,
        at_least=table,
    )
    print(similar.to_pandas().drop(columns=["_file", "_position"]))

    episodes = ", ".join(str(hit["episode_index"]) for hit in similar.to_list())
    export = frames.export(
        options.output,
        filter=f"episode_index IN ({episodes})",
        select=["*"],
        order_by="index",
        snapshot=similar.snapshot,
    )
    print(f"wrote {export.rows} frames to {options.output}")


if __name__ == "__main__":
    main()
