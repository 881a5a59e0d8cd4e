"""Archives of release 0.4.0, each taken at a moment that is awkward for an upgrade.

They are written with that release's binary as `TEST_BINARY`:

    PYTHONPATH=tests python tests/formats/histories.py [HISTORY...]

Each history begins with an index without stemming, and the tag `paper` on its first snapshot.
"""

import json
import sys
import tarfile
import tempfile
from pathlib import Path

import pyarrow as pa
from changes import writer
from changes.catalogs import ReadOnly, await_record, catalog_at, copy_catalog, replace, stop
from changes.checks import index_folder, index_status, outcome, path_of
from harness import Lake, Service, eventually
from harness.archives import TABLE, choose_commits, extract, register, restore
from harness.processes import LAKEPIN
from pyiceberg.types import StringType

ARCHIVES = Path(__file__).absolute().parent / "midway"
COPY = "robots.copy"
# More than the state lists, so that the first are in the log.
MANY_COMMITS = 10


def towels(service, table=TABLE, **snapshot):
    """There are two with stemming, and one without."""
    request = {"text": {"query": "towels"}, "count": True} | (
        {"snapshot": snapshot} if snapshot else {}
    )
    eventually(lambda: outcome(service, table, **request) == "ok", timeout=90)
    return service.search(table, **request)["count"]


def commit(service, table, times=1):
    for _ in range(times):
        writer.append(table, pa.table({"id": [0], "notes": ["a cup"]}))
        service.catch_up(table)


def serve(lake, archive, nodes=1, **options):
    """Nodes without an indexer. Before format 4, they refuse until one has built all again."""
    service = Service(lake, nodes, 0, **options)
    if archive.name < "format-4":
        assert outcome(service, TABLE, count=True, deadline_ms=1000) == "index_behind"
        assert index_status(lake, TABLE)["rebuilding"]
        service.start_indexer(0)
        for snapshot in lake.catalog.load_table(TABLE).snapshots():
            exact = {"exact": str(snapshot.snapshot_id)}
            eventually(lambda it=exact: outcome(service, TABLE, snapshot=it) != "index_behind")
        eventually(lambda: not index_status(lake, TABLE)["rebuilding"])
        if archive.parent.name == "directories":
            eventually(lambda: service.status(TABLE)["uncovered_segments"] == 0)
        stop(service.indexers[0])
    return service


def address_of(lake, uri):
    """The address that an index stores for the catalog at `uri`, which has the namespace."""
    catalog = catalog_at(lake, uri)
    probe = catalog.create_table("robots.probe", pa.schema({"id": pa.int64()}))
    lake.lakepin("index", "create", "robots.probe", "--filter=id", f"--catalog={uri}")
    properties = probe.refresh().properties
    catalog.drop_table("robots.probe")
    return recorded_address(properties)


def recorded_address(properties):
    if "lakepin.record" in properties:
        return json.loads(properties["lakepin.record"])[1]["binding"]["addresses"][0]
    return json.loads(properties["lakepin.head"])[1]["owner"]["catalog"]


def readdress(lake, old, uri):
    """An upgrade does not move the catalog, although each test has its own."""
    new = address_of(lake, uri)
    for path in lake.objects.rglob("*.json"):
        path.write_text(path.read_text().replace(old, new))


def restore_at_own_address(lake, archive):
    """At a new address, clean-up would spare every object."""
    table = register(lake, archive)
    if archive.name > "format-4":
        readdress(lake, recorded_address(table.properties), lake.catalog_uri)
    # That format records the choice itself.
    if archive.name != "format-7.tar.gz":
        choose_commits(lake, TABLE)
    return table.refresh()


def resume(lake, history):
    """Restores an archive's bucket and catalogs. Returns the URI of its second catalog, if any."""
    extract(lake, ARCHIVES / f"{history}.tar.gz")
    tables = []
    for name, stored in json.loads((lake.objects / "catalogs").read_text()).items():
        uri = f"sqlite:///{lake.folder}/{name}.db"
        catalog = catalog_at(lake, uri)
        catalog.create_namespace("robots")
        for table, location in stored["tables"].items():
            catalog.register_table(table, location)
            tables.append((table, f"--catalog={uri}"))
        readdress(lake, stored["address"], uri)
    for table in tables:
        choose_commits(lake, *table)
    return uri


def alter(lake, *flags):
    lake.lakepin("index", "alter", TABLE, "--stem=notes", *flags)


def kept(service, table):
    """`head` is indexed again by the alter, and `labelled` has a column that came after it."""
    commit(service, table)
    service.lake.lakepin("keep", TABLE, "head")
    alter(service.lake, "--wait")
    commit(service, table)
    table.refresh().update_schema().add_column("label", StringType()).commit()
    service.catch_up(table)
    service.lake.lakepin("keep", TABLE, "labelled")
    table.refresh().update_schema().delete_column("label").commit()
    commit(service, table, MANY_COMMITS)
    await_record(service.lake, table)


def altering(service, _table):
    stop(service.indexers[0])
    alter(service.lake)


def dropping(service, table):
    """The command dies between its commit and its tombstone."""
    stop(service.indexers[0])
    (lease := index_folder(service.lake, table) / "work/4/planner").write_bytes(b"held")
    drop = service.start("drop", [LAKEPIN, "index", "drop", TABLE, "--force"])
    eventually(lambda: "lakepin.index" not in table.refresh().properties)
    drop.kill()
    drop.wait()
    lease.unlink()


def moved(service, _table):
    """The indexers have gone on at another address, and none has come from the first."""
    stop(service.indexers[0])
    uri = copy_catalog(service.lake, "catalog", "second")
    there = Service(service.lake, nodes=1, LAKEPIN_CATALOG=uri)
    commit(there, catalog_at(service.lake, uri).load_table(TABLE))
    stop(there.indexers[0])


def disputed(service, _table):
    """An alter holds only at another address."""
    stop(service.indexers[0])
    alter(service.lake, f"--catalog={copy_catalog(service.lake, 'catalog', 'second')}")


def replaced(service, table):
    """An engine has reset the properties, so only the guard names the index."""
    alter(service.lake, "--wait")
    await_record(service.lake, table)
    stop(service.indexers[0])
    replace(table.refresh(), [writer.data_file(table, table.scan().to_arrow())])


def copied(service, table):
    """A copy has an index of its own, with stemming."""
    copy = service.lake.catalog.register_table(COPY, table.refresh().metadata_location)
    service.index(copy, "--text=notes", "--stem=notes")


def unstamped(service, table):
    """The catalog takes no commits, so the marker holds the state."""
    alter(service.lake, "--wait")
    commit(service, table)


def rebuilt(service, table):
    """Release 0.4.0 has built `kept/format-1.tar.gz` again, whose log it goes on with."""
    eventually(lambda: not index_status(service.lake, table)["rebuilding"], timeout=120)


def rebuilding(service, table):
    """Of two snapshots whose definition format 1 forgot, 0.4.0 has built only the first again."""
    state = index_folder(service.lake, table) / "state.json"
    eventually(lambda: state.exists() and '"retired":[{' in state.read_text(), timeout=120)
    stop(service.indexers[0])
    (hidden,) = service.lake.objects.rglob("*.hidden")
    hidden.rename(hidden.with_suffix(".avro"))


HISTORIES = [kept, altering, dropping, moved, disputed, replaced, copied, unstamped]
HISTORIES += [rebuilt, rebuilding]


def begin(lake, history):
    if history is rebuilt:
        return Service(lake, nodes=1), restore(lake, ARCHIVES.parent / "kept/format-1.tar.gz")
    if history is rebuilding:
        table = restore(lake, ARCHIVES.parent / "tagged/format-1-history.tar.gz")
        manifests = path_of(lake, table.snapshots()[1].manifest_list)
        manifests.rename(manifests.with_suffix(".hidden"))
        return Service(lake, nodes=1), table
    if history is unstamped:
        lake.environment["LAKEPIN_CATALOG"] = lake.enter_context(ReadOnly(lake.catalog).serving())
    service = Service(lake, nodes=1, LAKEPIN_COMMIT_GAP_MS="100")
    table = lake.create_table(TABLE, pa.table({"id": [1, 2], "notes": ["two towels", "one towel"]}))
    service.index(table, "--text=notes")
    if history is unstamped:
        table.manage_snapshots().create_tag(table.current_snapshot().snapshot_id, "paper").commit()
    else:
        lake.lakepin("keep", TABLE, "paper")
        await_record(lake, table)
    return service, table


def write_archive(history):
    with tempfile.TemporaryDirectory() as folder, Lake(folder, commits=True) as lake:
        service, table = begin(lake, history)
        history(service, table)
        stop(service.indexers[0])
        files, catalogs = [it for it in lake.objects.rglob("*") if it.is_file()], {}
        for database in sorted(lake.folder.glob("*.db")):
            catalog = catalog_at(lake, uri := f"sqlite:///{database}")
            names = [".".join(name) for name in catalog.list_tables("robots")]
            tables = {name: catalog.load_table(name).metadata_location for name in names}
            catalogs[database.stem] = {"tables": tables, "address": address_of(lake, uri)}
        (listing := lake.objects / "catalogs").write_text(json.dumps(catalogs))
        with tarfile.open(ARCHIVES / f"{history.__name__}.tar.gz", "w:gz") as archive:
            for file in [*files, listing]:
                archive.add(file, arcname=file.relative_to(lake.objects))


if __name__ == "__main__":
    for history in HISTORIES:
        if history.__name__ in sys.argv[1:] or not sys.argv[1:]:
            write_archive(history)
