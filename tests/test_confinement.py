"""A table's writer cannot have files served that are not the table's."""

import pyarrow.parquet as pq
import pytest
from changes.checks import outcome
from harness import FRAME_INDEX, Lake, Refused, Service, eventually, frames, free_ports
from harness.job import behind_rest
from pyiceberg.table.update import SetLocationUpdate

POLICY = """
[[allow]]
groups = ["robotics"]
tables = ["robots.*"]

[[allow]]
groups = ["people"]
tables = ["people.*"]
"""


@pytest.fixture
def lake(tmp_path):
    with Lake(tmp_path, commits=True) as lake:
        yield lake


def with_policy(lake, **options):
    """Tables are confined for the shared token too, so no provider needs to run."""
    (lake.folder / "policy.toml").write_text(POLICY)
    lake.environment |= {
        "LAKEPIN_OIDC_ISSUER": f"http://127.0.0.1:{free_ports()}",
        "LAKEPIN_OIDC_AUDIENCE": "search",
        "LAKEPIN_ACCESS_POLICY": str(lake.folder / "policy.toml"),
        "LAKEPIN_TOKEN": "hush",
    }
    service = Service(lake, **options)
    service.http.headers["Authorization"] = "Bearer hush"
    return service


def borrow_a_file(table, owner):
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(next(iter(owner.scan(limit=1).plan_files())).file)


def index_without_limits(lake, *tables):
    lake.environment["LAKEPIN_ALLOW_LOCATION"] = "s3://lake"
    with Service(lake, nodes=1) as service:
        for table in tables:
            service.index(table, "--filter=frame_id")
    del lake.environment["LAKEPIN_ALLOW_LOCATION"]


def refusal(service, table, node=0):
    """The refusal of a query that needs only the index, or None if it is answered."""
    try:
        service.search(table, node=node, select=[], limit=1, facets=["frame_id"])
    except Refused as refused:
        return refused
    return None


@pytest.mark.parametrize("index_location", [None, "s3://lake"])
def test_by_default_a_table_serves_no_file_outside_its_folder(lake, index_location):
    if index_location:
        lake.environment["LAKEPIN_INDEX_LOCATION"] = index_location
    private = lake.create_table("people.pay", frames(0, 30))
    old, new = (lake.create_table(f"robots.{name}", frames(0, 0)) for name in ("old", "new"))
    for table in (old, new):
        borrow_a_file(table, private)
    index_without_limits(lake, old)

    service = Service(lake, nodes=1)
    done = lake.lakepin("index", "create", "robots.new", *FRAME_INDEX, "--wait", check=False)
    assert done.returncode and "--allow-location" in done.stderr
    refused = refusal(service, old)
    assert refused and refused.code == "forbidden" and "--allow-location" in refused.message


def test_a_policy_knows_every_folder_of_another_teams_table(lake):
    def theirs(name, **properties):
        where = {"location": f"s3://lake/first/{name}", "properties": properties}
        return lake.create_table(f"people.{name}", frames(0, 30), **where)

    def ours(owner, folder):
        table = lake.create_table(f"robots.{owner.name()[-1]}", frames(0, 0), location=folder)
        borrow_a_file(table, owner)
        return table

    moved = theirs("moved")
    thieves = [
        ours(moved, moved.location()),
        lake.catalog.register_table("robots.pointer", moved.metadata_location),
        ours(theirs("meta", **{"write.metadata.path": "s3://lake/meta"}), "s3://lake/first/meta"),
        ours(theirs("rows", **{"write.data.path": "s3://lake/rows/people"}), "s3://lake/rows"),
    ]
    lake.catalog.commit_table(moved, (), (SetLocationUpdate(location="s3://lake/second/moved"),))
    moved.refresh().append(frames(30, 30))
    honest = lake.create_table("robots.honest", frames(0, 30))
    index_without_limits(lake, honest, *thieves)

    service = with_policy(lake, nodes=1, indexers=0)
    assert [getattr(refusal(service, it), "code", None) for it in thieves] == ["forbidden"] * 4
    assert refusal(service, honest) is None


def test_every_node_learns_that_a_table_has_passed_to_another_team(lake):
    pay = lake.create_table("robots.pay", frames(0, 30))
    copy = lake.catalog.register_table("robots.copy", pay.metadata_location)
    lake.catalog.create_namespace("people")
    service = with_policy(lake, nodes=7, memory="32MiB", disk="0")
    service.index(copy, "--filter=frame_id")
    eventually(lambda: all(service.status(copy, node)["nodes"] == 7 for node in range(7)))
    lake.catalog.rename_table("robots.pay", "people.pay")
    for node in range(7):
        assert eventually(lambda node=node: refusal(service, copy, node)).code == "forbidden"


def test_a_copy_under_a_tables_old_name_is_not_taken_for_the_original(lake):
    lake.create_table("robots.pay", frames(0, 30))
    lake.catalog.create_namespace("people")
    pay = lake.catalog.rename_table("robots.pay", "people.pay")
    pay.append(frames(30, 30))
    copy = lake.catalog.register_table("robots.pay", pay.metadata_location)
    index_without_limits(lake, copy)
    service = with_policy(lake, nodes=1, indexers=0)
    assert getattr(refusal(service, copy), "code", None) == "forbidden"
    assert "another table's" in service.status(copy)["error"]


def test_a_copy_that_has_moved_has_no_claim_on_the_originals_files(lake):
    pay = lake.create_table("people.pay", frames(0, 30))
    lake.catalog.create_namespace("robots")
    copy = lake.catalog.register_table("robots.mine", pay.metadata_location)
    lake.catalog.commit_table(
        copy, (), (SetLocationUpdate(location="s3://lake/tables/robots/mine"),)
    )
    copy.refresh().transaction().set_properties(moved="yes").commit_transaction()
    index_without_limits(lake, copy, pay)
    service = with_policy(lake, nodes=1, indexers=0, LAKEPIN_ALLOW_LOCATION="s3://lake")
    assert getattr(refusal(service, copy), "code", None) == "forbidden"
    # Nothing tells this from a table that has changed hands and moved, so the operator must say.
    assert getattr(refusal(service, pay), "code", None) == "forbidden"
    rule = '[[allow]]\ngroups = ["people"]\ntables = ["robots.mine"]\n'
    (lake.folder / "policy.toml").write_text(POLICY + rule)
    eventually(lambda: refusal(service, pay) is None)
    assert getattr(refusal(service, copy), "code", None) == "forbidden"


def move(lake, table, location):
    lake.catalog.commit_table(table, (), (SetLocationUpdate(location=location),))
    table.refresh().transaction().set_properties(moved="yes").commit_transaction()


def test_a_path_for_metadata_does_not_widen_a_tables_folder(lake):
    table = lake.create_table("robots.frames", frames(0, 30))
    with table.io.new_output(private := "s3://lake/private/pay.parquet").create() as file:
        pq.write_table(frames(30, 30), file)
    path = {"write.metadata.path": "s3://lake/metadata"}
    table.transaction().set_properties(path).commit_transaction()
    table.add_files([private])
    lake.environment["LAKEPIN_INDEX_LOCATION"] = "s3://lake/indexes"
    index_without_limits(lake, table)
    assert refusal(Service(lake, nodes=1, indexers=0), table)


def test_no_commit_to_an_indexed_table_gets_other_files_served(lake):
    pay = lake.create_table("people.pay", frames(0, 30))
    with pay.io.new_output(private := "s3://lake/private/pay.parquet").create() as file:
        pq.write_table(frames(30, 30), file)
    wide, aside, pointer, honest = tables = [
        lake.create_table(f"robots.{name}", frames(0, 0))
        for name in ("wide", "aside", "pointer", "honest")
    ]
    lake.environment["LAKEPIN_INDEX_LOCATION"] = "s3://lake/indexes"
    index_without_limits(lake, *tables)
    for table, location in (wide, "s3://lake"), (aside, "s3://lake/private"):
        move(lake, table, location)
        table.add_files([private])
    path = {"write.metadata.path": f"{pay.location()}/metadata"}
    pointer.refresh().transaction().set_properties(path).commit_transaction()
    borrow_a_file(pointer, pay)
    move(lake, honest, "s3://lake/anywhere")
    honest.append(frames(0, 30))
    lake.lakepin("index", "folders", "robots.honest", "--add=s3://lake/anywhere")
    index_without_limits(lake, *tables)

    service = Service(lake, nodes=1, indexers=0)
    codes = [getattr(refusal(service, it), "code", None) for it in tables]
    assert codes == ["forbidden"] * 3 + [None]


def test_a_namesake_elsewhere_does_not_shut_a_table(lake):
    ours = lake.create_table("robots.pay", frames(0, 30), location="s3://lake/open/people/pay")
    lake.create_table("people.pay", frames(0, 30))
    index_without_limits(lake, ours)
    assert refusal(with_policy(lake, nodes=1, indexers=0), ours) is None


def test_a_namesake_keeps_the_files_that_a_forgotten_move_has_left_behind(lake):
    short = {"write.metadata.previous-versions-max": "1"}
    pay = lake.create_table("people.pay", frames(0, 30), properties=short)
    thief = lake.create_table("robots.thief", frames(0, 0), location=pay.location())
    borrow_a_file(thief, pay)
    first = pay.current_snapshot().snapshot_id
    move(lake, pay, "s3://lake/second/pay")
    pay.append(frames(30, 30))
    pay.maintenance.expire_snapshots().by_id(first).commit()
    assert thief.location() not in pay.metadata.model_dump_json()
    index_without_limits(lake, thief)
    service = with_policy(lake, nodes=1, indexers=0, LAKEPIN_ALLOW_LOCATION="s3://lake")
    assert getattr(refusal(service, thief), "code", None) == "forbidden"


def test_another_teams_property_does_not_shut_a_table(lake):
    pay = lake.create_table("people.pay", frames(0, 30))
    path = {"write.data.path": f"{pay.location()}/data"}
    stray = lake.create_table("robots.frames", frames(0, 0), properties=path)
    index_without_limits(lake, pay)
    service = with_policy(lake, nodes=1, indexers=0)
    assert refusal(service, pay) is None

    # From its first file on, the table could be reading the other's.
    stray.append(frames(30, 30))
    assert eventually(lambda: refusal(service, pay)).code == "forbidden"


@pytest.mark.parametrize("stray", ["files", "table", "copy"])
def test_a_table_is_refused_while_another_team_has_an_equal_claim_to_its_folder(lake, stray):
    pay = lake.create_table("people.pay", frames(0, 30))
    index_without_limits(lake, pay)
    if stray == "files":
        path = {"write.data.path": f"{pay.location()}/data"}
        lake.create_table("robots.frames", frames(30, 30), properties=path)
    elif stray == "table":
        lake.create_table("robots.frames", frames(30, 30), location=pay.location())
    else:
        lake.catalog.create_namespace_if_not_exists("robots")
        lake.catalog.register_table("robots.frames", pay.refresh().metadata_location)
    assert "forbidden" in str(refusal(with_policy(lake, nodes=1, indexers=0), pay))


def test_under_a_policy_a_moved_table_keeps_its_index(lake):
    table = lake.create_table("robots.moved", frames(0, 30))
    index_without_limits(lake, table)
    earlier = table.location()
    move(lake, table, "s3://lake/second/moved")
    service = with_policy(lake, nodes=1, indexers=0, LAKEPIN_ALLOW_LOCATION=earlier)
    eventually(lambda: refusal(service, table) is None, timeout=15)


def test_under_a_policy_a_table_with_a_path_for_metadata_can_be_indexed(lake):
    path = {"write.metadata.path": "s3://lake/meta/frames"}
    table = lake.create_table("robots.frames", frames(0, 30), properties=path)
    lake.environment["LAKEPIN_ALLOW_LOCATION"] = f"{table.location()}/data"
    service = with_policy(lake, nodes=1)
    service.index(table, "--filter=frame_id")
    assert refusal(service, table) is None


def test_an_indexers_refusal_names_no_other_table_to_readers(lake):
    ours = lake.create_table("robots.frames", frames(0, 30))
    lake.catalog.create_namespace("people")
    lake.catalog.register_table("people.layoffs", ours.metadata_location)
    lake.lakepin("index", "create", "robots.frames", "--filter=frame_id")
    service = with_policy(lake, nodes=1)

    def listing():
        return service.http.get(f"{service.urls[0]}/v1/tables").text

    eventually(lambda: "another table's" in listing() or "layoffs" in listing())
    assert "layoffs" not in listing()


def test_a_masked_tables_files_stay_closed(lake):
    pay = lake.create_table("people.pay", frames(0, 30), location="s3://lake/0194/f6a2")
    lake.catalog.create_namespace_if_not_exists("robots")
    copy = lake.catalog.register_table("robots.copy", pay.metadata_location)
    with behind_rest(lake) as rest:
        index_without_limits(lake, copy)
        rest.read_restrictions["pay"] = {"required-row-filter": False}
        assert refusal(with_policy(lake, nodes=1, indexers=0), copy)


def test_an_alias_of_a_bucket_opens_no_file_of_another_team(lake):
    pay = lake.create_table("people.pay", frames(0, 30), location="s3://lake/0194/f6a2")
    bucket = next(lake.objects.rglob("0194")).parent
    bucket.with_name("lake-s3alias").symlink_to(bucket)
    ours = lake.create_table("robots.frames", frames(0, 0), location="s3://lake-s3alias/0194/f6a2")
    file = next(iter(pay.scan().plan_files())).file
    file[1] = file.file_path.replace("//lake/", "//lake-s3alias/")
    with ours.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(file)
    index_without_limits(lake, ours)
    assert refusal(with_policy(lake, nodes=1, indexers=0), ours)


def partitioned(lake, name, **options):
    table = lake.create_table(name, frames(0, 0), **options)
    with table.update_spec() as spec:
        spec.add_identity("frame_id")
    table.append(frames(0, 40))
    return table


def verdict_without_a_segment(service, table):
    """The directory rules this query out, so no segment's owner sees it."""
    code = outcome(service, table, filter="frame_id > 1000")
    return code in ("ok", "forbidden") and code


def test_a_refused_copy_of_many_partitions_tells_of_no_value(lake):
    pay = partitioned(lake, "people.pay")
    lake.catalog.create_namespace_if_not_exists("robots")
    copy = lake.catalog.register_table("robots.copy", pay.metadata_location)
    with Service(lake, nodes=1) as service:
        service.index(copy, "--filter=frame_id", "--max-segment-rows=2")
        copy.refresh().delete("frame_id < 20")
        service.catch_up(copy)
    service = with_policy(lake, nodes=1, indexers=0)
    assert eventually(lambda: verdict_without_a_segment(service, copy)) == "forbidden"


def test_another_teams_table_shows_among_many_partitions(lake):
    ours, plain = partitioned(lake, "robots.frames"), partitioned(lake, "robots.plain")
    pay = lake.create_table("people.pay", frames(0, 0), location=f"{ours.location()}/data/pay")
    with pay.update_spec() as spec:
        spec.add_identity("frame_id")
    pay.append(frames(50, 1))
    borrow_a_file(ours, pay)
    with Service(lake, nodes=1) as service:
        for table in ours, plain:
            service.index(table, "--filter=frame_id", "--max-segment-rows=2")
    service = with_policy(lake, nodes=1, indexers=0)
    assert eventually(lambda: verdict_without_a_segment(service, ours)) == "forbidden"
    assert eventually(lambda: verdict_without_a_segment(service, plain)) == "ok"
