"""What `features.py` needs to know of a table, here of the sandbox's."""

import json
import os
import random
from functools import cached_property

from pyiceberg.catalog.sql import SqlCatalog

from common.deployment import BUCKET, Deployment


class Frames(Deployment):
    key, label, group, time = "frame_id", "model", "episode_id", "captured_at"
    facets, wide_column = ["model", "site", "robot_id"], "thumbnail"
    name_column, number = "model", "frame_id"
    # About a hundredth and an eighth of the rows.
    rare, usual = "robot_id < 5", "model = 'v6'"
    # A hundredth of the rows, as scattered as those that have labels.
    scattered = "frame_id % 100 = 0"
    verdict, failure, measurement = "outcome", "outcome = 'failure'", "frame_id"
    # Whether a group is a run of rows in time.
    has_episodes = True
    common_words = ["the", "cup", "gripper", "towel", "drawer", "arm", "blue", "shelf", "left"]
    phrases = ["pick up the", "on the shelf", "in the drawer", "blue cup", "near the sink"]

    @cached_property
    def rows(self) -> int:
        return int(self.describe()["rows"])

    def key_of(self, number: int) -> int | str:
        return number

    def catalog(self) -> SqlCatalog:
        os.environ.update(self.environment("writer"))
        access = {"s3.access-key-id": "writer", "s3.secret-access-key": "dummy"}
        return SqlCatalog(
            "default",
            uri=f"sqlite:///{self.folder / 'catalog.db'}",
            warehouse=f"s3://{BUCKET}",
            **access | {"s3.endpoint": self.store_url, "s3.region": "us-east-1"},
        )

    def share_of_rows(self, rng: random.Random, share: float) -> str:
        """A range that holds this share."""
        least = rng.uniform(0, 1 - share)
        return f"frame_id BETWEEN {int(least * self.rows)} AND {int((least + share) * self.rows)}"

    def delete_a_third(self) -> int:
        """Returns the new snapshot's id."""
        return int(json.loads(self.run_sandbox("write", delete_share=1 / 3))["snapshot"])
