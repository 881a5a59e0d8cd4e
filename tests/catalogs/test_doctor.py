"""What `doctor` makes of passing faults."""

from harness import frames


def test_a_write_whose_reply_is_lost_is_not_taken_for_a_refusal(own_lake):
    own_lake.create_table("robots.frames", frames(0, 10))
    own_lake.store("faults", [{"fault": "lost_reply", "key": "probe$", "times": 1}])
    done = own_lake.lakepin("doctor", "robots.frames", "--json")
    assert "takes conditional writes" in done.stdout


def test_off_takes_the_trial_tag_that_an_earlier_release_has_left(own_lake):
    table = own_lake.create_table("robots.frames", frames(0, 10))
    head = table.metadata.current_snapshot_id
    table.manage_snapshots().create_tag(head, f"lakepin-doctor-{'ab' * 16}").commit()
    assert "index commits" in own_lake.lakepin("doctor", "robots.frames", "--json").stdout
    own_lake.lakepin("index", "commits", "robots.frames", "off", "--remove-guard")
    assert set(table.refresh().refs()) == {"main"}
