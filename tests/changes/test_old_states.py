"""A node whose copy of the index's state is old still serves every retained snapshot."""

import json

from changes import writer
from changes.catalogs import NAME
from changes.checks import index_folder, outcome
from harness import Service, eventually, frames

AUDIT = {"ref": "audit"}


def hinder_reads_of_the_state(service, fault, client="node", **more):
    rule = {"fault": fault, "key": r"state\.json$", "client": f"^{client}$"}
    service.lake.store("faults", [rule | more])


def with_branch(service):
    """A table, and the root of its branch, of which each node knows and which none has mounted."""
    table = service.lake.create_table(NAME, frames(0, 100))
    service.index(table, "--filter=frame_id")
    # A commit that they all see shows the nodes that their addresses lead to one catalog.
    for first in (100, 200):
        head = writer.append(table, frames(first, 100))
        service.catch_up(table)
    table.refresh().manage_snapshots().create_branch(head, "audit").commit()
    table.append(frames(300, 100), branch="audit")
    folder, tip = index_folder(service.lake, table), table.snapshot_by_name("audit").snapshot_id

    def entry():
        return json.loads((folder / "state.json").read_text())["state"]["recent"].get(str(tip))

    root = folder / "objects" / eventually(entry)["root"]["id"]
    for node in service.nodes:
        # A name that the node does not know makes it read the state.
        assert outcome(service, table, node=node, snapshot={"ref": "none"}) == "not_found"
    return table, root


def replace(service, table, root):
    """Has a version built again. A merge and its clean-up end in the same way."""
    root.unlink()
    with Service(service.lake, nodes=1, indexers=0) as other:
        eventually(lambda: outcome(other, table, snapshot=AUDIT) == "ok")


def check_the_branch(service, table, node):
    for name in ({"exact": str(table.snapshot_by_name("audit").snapshot_id)}, AUDIT):
        assert service.search(table, node, snapshot=name, count=True)["count"] == 400


def with_addresses_of_their_own(own_service):
    """Of four nodes, one does not watch the table."""
    service = own_service(nodes=4)
    for node in service.nodes:
        (alias := service.lake.folder / f"alias-{node}.db").symlink_to("catalog.db")
        service.restart_node(node, LAKEPIN_CATALOG=f"sqlite:///{alias}")
    return service


def test_a_node_with_an_address_of_its_own_follows_a_replaced_version(own_service):
    service = with_addresses_of_their_own(own_service)
    table, root = with_branch(service)
    replace(service, table, root)
    hinder_reads_of_the_state(service, "stall", stall_ms=600)
    for node in service.nodes:
        check_the_branch(service, table, node)


def test_a_node_with_an_address_of_its_own_follows_an_alter(own_service):
    service = with_addresses_of_their_own(own_service)
    table, _ = with_branch(service)
    request = {"filter": "episode_id = 0", "count": True}
    time = service.search(table)["snapshot"]["committed_at"]
    service.lake.lakepin("index", "alter", NAME, "--add-filter=episode_id", "--wait")
    writer.append(table, frames(400, 100))
    service.catch_up(table)
    for node in service.nodes:
        assert service.search(table, node, **request, snapshot={"as_of": time})["count"] == 50


def test_a_node_that_cannot_read_the_state_asks_one_that_can(own_service):
    service = own_service(nodes=2)
    service.restart_node(0, AWS_ACCESS_KEY_ID="hindered")
    table, root = with_branch(service)
    hinder_reads_of_the_state(service, "forbidden", "hindered")
    replace(service, table, root)
    check_the_branch(service, table, 0)


def test_a_node_reads_the_state_when_it_meets_a_deleted_version(own_service):
    service = own_service(nodes=1)
    table, root = with_branch(service)
    hinder_reads_of_the_state(service, "stall", stall_ms=60_000)
    replace(service, table, root)
    # The reads that have begun go on hanging.
    service.lake.store("faults", [])
    check_the_branch(service, table, 0)
