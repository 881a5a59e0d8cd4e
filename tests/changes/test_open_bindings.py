"""Open bugs of second logins, clones and tags."""

import pytest
from changes.catalogs import NAME, copy_catalog, indexed, second_address, stop
from changes.checks import index_status
from harness import eventually
from harness.known_bugs import known_bug

OWN_INDEX = ("index", "create", NAME, "--filter=frame_id", "--index-location=s3://lake/own")


@known_bug("L55")
def test_a_create_under_the_indexers_login_replaces_no_index(own_lake, own_service):
    other = second_address(own_lake)
    indexed(own_service(nodes=1, LAKEPIN_CATALOG=other))
    assert own_lake.lakepin(*OWN_INDEX, f"--catalog={other}", check=False).returncode != 0


@known_bug("B161")
def test_a_release_on_a_clone_leaves_productions_name_watched(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    stop(service.indexers[0])
    clone = f"--catalog={copy_catalog(lake, 'catalog', 'clone')}"
    lake.lakepin("keep", NAME, "paper")
    lake.lakepin("keep", NAME, "paper", "--release", clone, check=False)
    table.refresh().manage_snapshots().remove_tag("paper").commit()
    assert index_status(lake, table)["lost_tags"] == ["paper"]


@known_bug("H112")
def test_the_indexers_of_two_logins_do_not_take_turns_at_the_stamp(own_service):
    service = own_service(nodes=1)
    lake, (table, _) = service.lake, indexed(service)
    other, stamps = second_address(lake), []
    stop(service.indexers[0])
    lake.lakepin(*OWN_INDEX, f"--catalog={other}", check=False)
    service.start_indexer(0)
    service.start_indexer(1, LAKEPIN_CATALOG=other)

    def has_changed_four_times():
        stamp = table.refresh().properties.get("lakepin.index")
        if stamps[-1:] != [stamp]:
            stamps.append(stamp)
        return len(stamps) > 4

    with pytest.raises(TimeoutError):
        eventually(has_changed_four_times)


@known_bug("H113")
def test_production_does_not_need_the_folder_of_a_clones_index(own_service):
    service = own_service(nodes=1)
    lake, _ = service.lake, indexed(service)
    stop(service.indexers[0])
    lake.lakepin(*OWN_INDEX, f"--catalog={copy_catalog(lake, 'catalog', 'clone')}")
    lake.store("faults", [{"fault": "unavailable", "key": "own/"}])
    done = lake.lakepin("index", "bind", NAME, check=False)
    assert done.returncode == 0, done.stderr
