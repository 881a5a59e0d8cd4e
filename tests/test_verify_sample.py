"""`verify` judges recall as a mean."""

from harness import Service, frames


def test_verify_does_not_fail_a_sound_index_on_one_query(lake):
    table = lake.create_table("robots.frames", frames(0, 200))
    Service(lake, nodes=0).index(table, "--vector=embedding")
    # About one seed in fifteen draws a query that misses a hit, and is then measured again.
    runs = (
        lake.lakepin("verify", "robots.frames", "--queries=1", f"--seed={n}") for n in range(500)
    )
    assert any("(30 queries)" in run.stdout for run in runs)
