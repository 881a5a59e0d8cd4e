"""What a catalog's address leads to may be silent, may be a redirect, or may change."""

import socket
import sqlite3
from contextlib import closing
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from threading import Event

import pytest
from harness import FRAME_INDEX, Lake, Service, eventually, frames
from harness.job import behind_rest
from harness.outside import postgres
from harness.processes import in_background
from harness.relay import Relay

NAME = "robots.frames"


def test_a_silent_metastore_does_not_hide_the_next(own_lake, metastore):
    metastore.add(own_lake.create_table(NAME, frames(0, 10)))
    with socket.create_server(("127.0.0.1", 0)) as silent:
        first = f"thrift://127.0.0.1:{silent.getsockname()[1]}"
        own_lake.environment["LAKEPIN_CATALOG"] = (
            f"{first},{own_lake.environment['LAKEPIN_CATALOG']}"
        )
        own_lake.lakepin("index", "create", NAME, *FRAME_INDEX)


@pytest.mark.parametrize("status", [301, 302, 303, 307, 308])
def test_a_redirected_commit_succeeds_only_if_it_is_made(own_lake, status):
    table = own_lake.create_table(NAME, frames(0, 10))

    class Gateway(BaseHTTPRequestHandler):
        def do_GET(self):
            self.rfile.read(int(self.headers.get("Content-Length", 0)))
            self.send_response(status)
            self.send_header("Location", catalog + self.path)
            self.end_headers()

        do_POST = do_GET

    gateway = ThreadingHTTPServer(("127.0.0.1", 0), Gateway)
    with behind_rest(own_lake), in_background(gateway) as port:
        catalog = own_lake.environment["LAKEPIN_CATALOG"]
        own_lake.environment["LAKEPIN_CATALOG"] = f"http://127.0.0.1:{port}"
        done = own_lake.lakepin("index", "create", NAME, *FRAME_INDEX, check=False)
    is_made = "lakepin.index" in table.refresh().properties
    assert is_made == (done.returncode == 0) == (status >= 307)
    assert is_made or "redirect" in done.stderr


def test_running_processes_follow_a_sqlite_file_that_is_replaced(own_lake):
    table = own_lake.create_table(NAME, frames(0, 100))
    service = Service(own_lake, nodes=1)
    service.index(table, *FRAME_INDEX)
    eventually(lambda: '"current":{' in table.refresh().properties["lakepin.head"])
    live, backup = own_lake.folder / "catalog.db", own_lake.folder / "backup.db"
    own_lake.catalog.engine.dispose()
    with closing(sqlite3.connect(live)) as source, closing(sqlite3.connect(backup)) as target:
        source.backup(target)
    backup.rename(live)
    table.refresh().delete("frame_id < 50")
    eventually(lambda: service.search(table, count=True)["count"] == 50, timeout=30)


def test_a_connection_that_goes_silent_between_statements_is_replaced(tmp_path):
    has_read, is_silent, is_over = Event(), Event(), Event()

    def swallow_the_ping_after_a_read(piece):
        if has_read.is_set() and not is_silent.is_set() and piece == b"S\0\0\0\4":
            is_silent.set()
            is_over.wait(300)
        if b"iceberg_tables" in piece:
            has_read.set()

    with postgres() as uri, Lake(tmp_path, catalog_uri=uri, commits=True) as lake:
        lake.callback(is_over.set)
        table = lake.create_table(NAME, frames(0, 10))
        Service(lake, nodes=1).index(table, *FRAME_INDEX)
        with (relay := Relay(uri)).serving() as relayed:
            relay.before = swallow_the_ping_after_a_read
            relayed = relayed.replace("//", "//lake@") + "/postgres"
            Service(lake, nodes=1, indexers=0, LAKEPIN_CATALOG=relayed).catch_up(table)
        assert is_silent.is_set()


def test_a_postgres_uri_may_name_its_host_only_in_a_parameter(tmp_path):
    with postgres() as uri, Lake(tmp_path, catalog_uri=uri, commits=True) as lake:
        with lake.catalog.engine.begin() as sql:
            sockets = sql.exec_driver_sql("SHOW unix_socket_directories").scalar()
            sql.exec_driver_sql('CREATE ROLE "a+b&c@d" SUPERUSER LOGIN')
        port = lake.catalog.engine.url.port
        spellings = [
            f"postgresql+psycopg2://lake@/postgres?host={sockets}&port={port}",
            f"postgresql://a+b&c%40d:secret@:{port}/postgres?host=127.0.0.1",
        ]
        for number, spelling in enumerate(spellings):
            lake.create_table(f"{NAME}{number}", frames(0, 10))
            lake.lakepin(
                "index", "create", f"{NAME}{number}", *FRAME_INDEX, f"--catalog={spelling}"
            )


def test_a_catalogs_uri_is_read_as_sqlalchemy_reads_it(tmp_path):
    with postgres() as uri, Lake(tmp_path, catalog_uri=uri, commits=True) as lake:
        port = lake.catalog.engine.url.port
        lake.create_table(NAME, frames(0, 10))
        catalog = f"--catalog=postgresql://lake:k/3?Z#q@/postgres?host=127.0.0.1:{port}"
        lake.lakepin("index", "create", NAME, *FRAME_INDEX, catalog)


def test_a_sqlite_path_may_have_escapes_or_be_a_uri(tmp_path):
    (tmp_path / "my lake").mkdir()
    escaped = f"{tmp_path}/my%20lake/c.db"
    with Lake(tmp_path, catalog_uri=f"sqlite:///{tmp_path}/my lake/c.db", commits=True) as lake:
        for number, path in enumerate([escaped, f"file:{escaped}?uri=true"]):
            name = f"{NAME}{number}"
            lake.create_table(name, frames(0, 10))
            lake.lakepin("index", "create", name, *FRAME_INDEX, f"--catalog=sqlite:///{path}")


def test_without_commits_an_indexer_vouches_for_its_postgres_server(tmp_path):
    with postgres() as uri, Lake(tmp_path, catalog_uri=uri, commits=True) as lake:
        tidy = {"write.metadata.delete-after-commit.enabled": "true"}
        table = lake.create_table(NAME, frames(0, 10), properties=tidy)
        written = table.metadata_location
        Service(lake, nodes=1).index(table, *FRAME_INDEX)
        lake.store("reset")
        lake.lakepin("index", "drop", NAME)
        assert lake.store_stats(key=r"\.answer$")["requests"]
        assert table.refresh().metadata_location == written
