"""What a catalog's address leads to, and what a store says, can change under a running process."""

import re
from http.server import BaseHTTPRequestHandler, HTTPServer

from changes.catalogs import catalog_at, copy_catalog, stop
from harness import Service, eventually, frames
from harness.job import behind_rest
from harness.processes import in_background
from harness.relay import Relay
from harness.rest import RestCatalog
from harness.sigv4 import SECRET_KEY

NAME = "robots.frames"


def test_a_node_follows_the_address_of_a_rest_catalog_to_another_server(own_lake):
    lake = own_lake
    table = lake.create_table(NAME, frames(0, 100))
    with behind_rest(lake), (relay := Relay(lake.environment["LAKEPIN_CATALOG"])).serving() as uri:
        lake.environment["LAKEPIN_CATALOG"] = uri
        service = Service(lake, nodes=1)
        service.index(table, "--filter=frame_id")
        new = catalog_at(lake, copy_catalog(lake, "catalog", "new"))
        new.load_table(NAME).delete("frame_id < 40")
        with RestCatalog(new).serving() as new_uri:
            relay.target = Relay(new_uri).target
            eventually(lambda: service.search(table, count=True)["count"] == 60, timeout=120)


def test_the_new_keys_of_a_rest_catalog_are_used(own_lake):
    lake, uses = own_lake, []
    table = lake.create_table(NAME, frames(0, 10))
    keys = {"s3.access-key-id": "first", "s3.secret-access-key": SECRET_KEY}
    relay = Relay(lake.environment["AWS_ENDPOINT_URL"])
    relay.before = lambda piece: uses.append(b"Credential=second/" in piece)
    with behind_rest(lake, vended=keys), relay.serving() as uri:
        lake.environment["AWS_ENDPOINT_URL"] = uri
        service = Service(lake, nodes=1)
        service.index(table, "--filter=frame_id")
        keys["s3.access-key-id"] = "second"
        table.refresh().append(frames(10, 10))
        service.catch_up(table)
        assert any(uses)


def test_a_denied_read_does_not_say_that_there_is_no_index(own_lake):
    class Denier(BaseHTTPRequestHandler):
        def do_GET(self):
            self.send_error(403)

    lake, tidy = own_lake, {"write.metadata.delete-after-commit.enabled": "true"}
    lake.create_table(NAME, frames(0, 10), properties=tidy)
    with behind_rest(lake), in_background(HTTPServer(("127.0.0.1", 0), Denier)) as port:
        lake.lakepin("index", "create", NAME, "--filter=frame_id")
        lake.environment["AWS_ENDPOINT_URL"] = f"http://127.0.0.1:{port}"
        done = lake.lakepin("index", "status", NAME, check=False)
    assert "has no index" not in done.stdout + done.stderr and "403" in done.stderr


def test_a_purge_whose_read_is_denied_does_not_report_success(own_lake):
    lake, service = own_lake, Service(own_lake, nodes=0)
    service.index(lake.create_table(NAME, frames(0, 10)), "--filter=frame_id")
    stop(service.indexers[0])
    registry, calls = re.compile(rb"(GET|PUT) \S*/_lakepin/[^/ ]+ HTTP"), []

    def deny_the_reads_after_the_drop(piece):
        calls.extend(registry.findall(piece))
        if calls[-2:] == [b"PUT", b"GET"] and registry.match(piece):
            lake.store(
                "faults", json=[{"fault": "forbidden", "key": "_lakepin/[^/]+$", "times": 1}]
            )

    with (relay := Relay(lake.endpoint)).serving() as uri:
        relay.before, lake.environment["AWS_ENDPOINT_URL"] = deny_the_reads_after_the_drop, uri
        done = lake.lakepin("index", "drop", NAME, "--purge", check=False)
    assert b"PUT" in calls
    assert done.returncode or not list(lake.objects.rglob("_lakepin/*/*/objects/*"))
