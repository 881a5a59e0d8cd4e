"""What `doctor` makes of passing faults."""

from harness import frames


def test_a_write_whose_reply_is_lost_is_not_taken_for_a_refusal(own_lake):
    own_lake.create_table("robots.frames", frames(0, 10))
    own_lake.store("faults", [{"fault": "lost_reply", "key": "probe$", "times": 1}])
    done = own_lake.lakepin("doctor", "robots.frames", "--json")
    assert "takes conditional writes" in done.stdout
