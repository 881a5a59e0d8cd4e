"""`verify` judges recall as a mean."""

from harness import Service, frames


def test_verify_does_not_fail_a_sound_index_on_one_query(lake):
    table = lake.create_table("robots.frames", frames(0, 200))
    Service(lake, nodes=0).index(table, "--vector=embedding")
    for seed in range(45):
        lake.lakepin("verify", "robots.frames", "--queries=1", f"--seed={seed}")
