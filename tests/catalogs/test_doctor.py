"""What `doctor` makes of passing faults."""

from changes.catalogs import Limited
from harness import frames
from pyiceberg.exceptions import ForbiddenError


def test_a_write_whose_reply_is_lost_is_not_taken_for_a_refusal(own_lake):
    own_lake.create_table("robots.frames", frames(0, 10))
    own_lake.store("faults", [{"fault": "lost_reply", "key": "probe$", "times": 1}])
    done = own_lake.lakepin("doctor", "robots.frames", "--json")
    assert "takes conditional writes" in done.stdout


def test_a_drop_takes_the_trial_tag_that_an_earlier_release_has_left(own_lake):
    table = own_lake.create_table("robots.frames", frames(0, 10))
    head = table.metadata.current_snapshot_id
    table.manage_snapshots().create_tag(head, f"lakepin-doctor-{'ab' * 16}").commit()
    assert "--remove-guard" in own_lake.lakepin("doctor", "robots.frames", "--json").stdout
    own_lake.lakepin("index", "drop", "robots.frames", "--remove-guard")
    assert set(table.refresh().refs()) == {"main"}


def test_a_trial_that_is_cut_short_leaves_no_tag(own_lake):
    table = own_lake.create_table("robots.frames", frames(0, 10))
    catalog = Limited(own_lake.catalog)
    catalog.refusal, catalog.word = ForbiddenError, b"remove-properties"
    with catalog.serving() as own_lake.environment["LAKEPIN_CATALOG"]:
        own_lake.lakepin("doctor", "robots.frames", check=False)
        assert set(table.refresh().refs()) == {"main"} and "lakepin-doctor" in table.properties
        catalog.refusal = None
        own_lake.lakepin("doctor", "robots.frames", check=False)
    assert set(table.refresh().refs()) == {"main"} and "lakepin-doctor" not in table.properties
