"""Every interface reads the snapshots that a request chooses, also in subqueries."""

import itertools
import json
import subprocess
from datetime import UTC, datetime

import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from changes import writer
from harness import LAKEPIN, Refused, eventually

import lakepin

CONSENTS = True
NAMES = itertools.count()


def rows(ids, slipped=()):
    grasps = ["slip" if it in slipped else "firm" for it in ids]
    return pa.table({"id": list(ids), "grasp": grasps, "other": ["slip"] * len(ids)})


class Tables:
    """The frames 0 to 9 of which 1 and 11 are labelled, and later 0 to 19 of which 2 and 12 are."""

    def __init__(self, lake, service, folder, name):
        self.lake, self.service, self.folder = lake, service, folder
        self.name, self.side = f"{name}.frames", f"{name}.labels"
        self.filter = f"id IN (SELECT id FROM {self.side} WHERE grasp = 'slip')"
        self.own = f"id IN (SELECT id FROM {self.name} WHERE grasp = 'slip')"
        self.frames = lake.create_table(self.name, rows(range(10), [3]))
        self.labels = lake.create_table(self.side, rows(range(20), [1, 11]))
        for table in (self.frames, self.labels):
            service.index(table, "--filter=id,grasp,other")
            lake.lakepin("keep", ".".join(table.name()), "old")
        self.old, self.old_side = head_of(self.frames), head_of(self.labels)
        self.then = datetime.now(UTC).isoformat()
        self.new = self.replace(self.frames, [4, 14])
        self.new_side = self.replace(self.labels, [2, 12])

    def replace(self, table, slipped):
        file = writer.data_file(table, rows(range(20), slipped))
        writer.commit(table, [file], writer.locations(table.refresh()))
        self.service.catch_up(table)
        return head_of(table)

    def handle(self):
        return lakepin.Client(self.service.urls).table(self.name)

    def file(self, suffix="parquet"):
        return self.folder / f"{next(NAMES)}.{suffix}"

    def shell(self, *flags, command="search", **options):
        url = f"--url={self.service.urls[0]}"
        return self.lake.lakepin(command, self.name, url, *flags, **options)

    def written(self, *flags, **options):
        self.shell(*flags, "-o", file := self.file(), **options)
        return ids_in(pq.read_table(file))

    def batch(self, queries, **request):
        url = f"{self.service.urls[0]}/v1/tables/{self.name}/batch"
        response = self.service.http.post(url, json={"queries": queries} | request)
        lines = sorted(map(json.loads, response.text.splitlines()[:-1]), key=lambda it: it["index"])
        found = [it["error"]["code"] if "error" in it else ids_of(it) for it in lines]
        return found, response.headers["Lakepin-Resume"]


def head_of(table):
    return str(table.refresh().current_snapshot().snapshot_id)


def ids_in(table):
    return sorted(table["id"].to_pylist())


def ids_of(answer):
    return sorted(hit["row"]["id"] for hit in answer["hits"])


def tags_of(table):
    refs = table.refresh().refs().items()
    return {name: str(it.snapshot_id) for name, it in refs if not name.startswith("lakepin-")}


@pytest.fixture(scope="module")
def shared(lake, service, module_folder):
    return Tables(lake, service, module_folder, "shared")


@pytest.fixture
def tables(lake, service, tmp_path):
    return Tables(lake, service, tmp_path, f"own{next(NAMES)}")


def choices(t):
    """Python's arguments and the command's flags, with the hits by the labels and by the frames."""
    side = f"--side-snapshot={t.side}"
    return {
        "none": ({}, [], [2, 12], [4, 14]),
        "at_least": ({"at_least": t.old}, [f"--at-least={t.old}"], [2, 12], [4, 14]),
        "exact": ({"snapshot": t.old}, [f"--snapshot={t.old}"], [2], [3]),
        "ref": ({"ref": "old"}, ["--ref=old"], [1], [3]),
        "as_of": ({"as_of": t.then}, [f"--as-of={t.then}"], [1], [3]),
        "side id": (
            {"side_snapshots": {t.side: t.old_side}},
            [f"{side}={t.old_side}"],
            [1, 11],
            [4, 14],
        ),
        "side ref": (
            {"side_snapshots": {t.side: {"ref": "old"}}},
            [f"{side}=old"],
            [1, 11],
            [4, 14],
        ),
        "own side": (
            {"side_snapshots": {t.name: t.old}},
            [f"--side-snapshot={t.name}={t.old}"],
            [2, 12],
            [3],
        ),
    }


CHOICES = ["none", "at_least", "exact", "ref", "as_of", "side id", "side ref", "own side"]


@pytest.mark.parametrize("choice", CHOICES)
def test_every_interface_reads_what_is_chosen(shared, choice):
    arguments, flags, *expected = choices(shared)[choice]
    for where, ids in zip([shared.filter, shared.own], expected, strict=True):
        handle, query, found = shared.handle(), arguments | {"filter": where}, {}
        shell, file, again = [*flags, f"--filter={where}"], shared.file(), shared.file()
        pages = [page.to_arrow() for page in handle.pages(**query, limit=1)]
        mined, export = handle.mine(**query), handle.export(file, **query, page_rows=1)
        handle.repeat(file, again)
        for way, hits in {
            "search": handle.search(**query).to_arrow(),
            "pages": pa.concat_tables(pages),
            "batch": handle.batch([{}], **query, limit=1, all_pages=True).to_arrow(),
            "mine": mined.to_arrow(),
            "mine again": handle.mine(**mined.query).to_arrow(),
            "export": pq.read_table(file),
            "export's query": handle.search(**export.query).to_arrow(),
            "repeat": pq.read_table(again),
        }.items():
            found[way] = ids_in(hits)
        found["mine command"] = shared.written(*shell, command="mine")
        for keep in [[], [f"--keep=set{next(NAMES)}"]]:
            shared.shell(*shell, *keep, "--all", "--limit=1", "-o", file)
            found[f"--all {keep}"] = ids_in(pq.read_table(file))
            found[f"--repeat {keep}"] = shared.written(f"--repeat={file}")
            found[f"--batch {keep}"] = shared.written(*shell, *keep, "--batch=-", input="{}")
        assert found == dict.fromkeys(found, ids)


def test_keep_tags_every_snapshot_before_it_writes(tables):
    t, where = tables, f"--filter={tables.filter}"
    t.shell(f"--filter=NOT {t.own}", f"--side-snapshot={t.name}={t.old}", "--keep=since")
    assert tags_of(t.frames).items() >= {"since": t.new, "since-side": t.old}.items()
    lines = '{"filter": "missing = 1"}\n{}'
    assert t.shell(where, "--batch=-", "--keep=batch", input=lines, check=False).returncode == 6
    t.shell(f"--aggregate=slips=sum({t.filter})", "--keep=rate")
    command = [LAKEPIN, "search", t.name, f"--url={t.service.urls[0]}", where, "--keep=piped"]
    with subprocess.Popen(command, env=t.lake.environment, stdout=subprocess.PIPE) as piped:
        piped.stdout.close()
    kept = dict.fromkeys(["batch", "rate", "piped"], t.new_side)
    assert tags_of(t.labels).items() >= kept.items()


def test_a_refused_keep_leaves_the_earlier_file_and_no_tag(tables):
    t, file = tables, tables.file()
    flags = [f"--filter={t.filter}", "--all", "-o", file]
    t.shell(*flags, "--keep=slips")
    t.replace(t.labels, [5])
    assert t.shell(*flags, "--keep=slips", check=False).returncode == 2
    t.lake.lakepin("keep", t.side, "taken", f"--snapshot={t.old_side}")
    assert t.shell(*flags, "--keep=taken", check=False).returncode == 2
    assert ids_in(pq.read_table(file)) == [2, 12] and "taken" not in tags_of(t.frames)


def test_keep_refuses_what_its_name_would_not_give_again(lake, service, tmp_path):
    vectors = pa.array([[1, 0], [9, 0], [1, 1]], pa.list_(pa.float32()))
    columns = {"id": [0, 1, 2], "v": vectors, "note": ["a", "b", "c"]}
    table = lake.create_table("copied.frames", pa.table(columns))
    service.index(table, "--filter=id", "--vector=v", "--metric=cosine", "--text=note")
    lake.lakepin("keep", "copied.frames", "v1")
    lake.lakepin("index", "alter", "copied.frames", "--metric=l2", "--wait")
    eventually(lambda: service.status(table)["index"]["vector"][0]["metric"] == "l2")
    shell = ["search", "copied.frames", f"--url={service.urls[0]}", "--like=id = 0"]
    for flags, cause in [
        (["--ref=v1"], "would not give the same answer"),
        (["--text=a", "--rank=fusion", "-o", tmp_path / "fused.parquet"], "needs --exact"),
    ]:
        refused = lake.lakepin(*shell, *flags, "--keep=copy", check=False)
        assert refused.returncode == 2 and cause in refused.stderr
    assert "copy" not in tags_of(table)
    lake.lakepin(*shell, "--ref=v1", "--keep=v1")


def test_a_repeat_at_a_time_reads_the_labels_of_that_time(tables):
    t, file, then = tables, tables.file(), datetime.now(UTC).isoformat()
    t.replace(t.labels, [5])
    t.shell(f"--filter={t.filter}", "-o", file)
    assert t.written(f"--repeat={file}", f"--as-of={then}") == [2, 12]


@pytest.mark.parametrize(
    ("command", "source"), [("search", "--request"), ("search", "--batch"), ("mine", "--request")]
)
def test_a_record_at_a_time_reads_the_labels_of_that_time(shared, command, source):
    t, file, request = shared, shared.file(), shared.file("json")
    t.shell(f"--filter={t.filter}", "-o", file, command=command)
    record = json.loads(pq.read_metadata(file).metadata[b"mine" if command == "mine" else b"query"])

    def found(fields, *flags):
        request.write_text(json.dumps(record | fields))
        return t.written(f"{source}={request}", f"--as-of={t.then}", *flags, command=command)

    assert found({}) == [1]
    assert found({}, f"--side-snapshot={t.side}={t.new_side}") == [2]
    for choice in t.new_side, {"ref": "main"}:
        assert found({"side_snapshots": {t.side: choice}}) == [2]


@pytest.mark.parametrize("is_chosen", [True, False])
@pytest.mark.parametrize("writer", ["shell", "python"])
def test_a_repeat_at_another_snapshot_keeps_only_the_labels_that_were_chosen(
    tables, writer, is_chosen
):
    t, file, again = tables, tables.file(), tables.file()
    if writer == "shell":
        side = [f"--side-snapshot={t.side}={t.old_side}"] * is_chosen
        t.shell(f"--filter={t.filter}", f"--snapshot={t.old}", *side, "--keep=paper", "-o", file)
        t.shell(f"--repeat={file}", "-o", again)
    else:
        sides = {t.side: t.old_side} if is_chosen else {}
        t.handle().export(file, filter=t.filter, snapshot=t.old, side_snapshots=sides)
        t.handle().repeat(file, again)
    t.replace(t.labels, [5])
    for export in file, again:
        found = t.written(f"--repeat={export}", f"--snapshot={t.new}")
        assert found == ([1, 11] if is_chosen else [5])


@pytest.mark.parametrize("flag", ["--group-by=grasp", "--batch=-"])
def test_a_file_of_groups_or_of_a_batch_records_only_its_snapshot(shared, flag):
    shared.shell(flag, "-o", file := shared.file(), input="{}")
    assert json.loads(pq.read_metadata(file).metadata[b"snapshot"])["id"] == shared.new
    refused = shared.shell(f"--repeat={file}", check=False)
    assert refused.returncode == 2 and "it records no query" in refused.stderr


@pytest.mark.parametrize("blank", ["", " \n"])
def test_a_blank_filter_in_a_batch_leaves_the_other(shared, blank):
    for common, own in [("id < 2", blank), (blank, "id < 2")]:
        assert ids_in(shared.handle().batch([{"filter": own}], filter=common).to_arrow()) == [0, 1]
        line = json.dumps({"filter": own})
        assert shared.written(f"--filter={common}", "--batch=-", input=line) == [0, 1]


def test_one_querys_choice_is_not_that_of_its_batch(tables):
    t = tables
    chosen = [{t.side: t.old_side}, {t.side: "123"}, {t.side: {"ref": "main"}}, {}]
    queries = [{"filter": t.filter, "side_snapshots": it} for it in chosen]
    queries += [{"filter": t.own, "side_snapshots": it} for it in [{t.name: t.old}, {}]]
    found, resume = t.batch(queries)
    assert found == [[1, 11], "not_found", [2, 12], [2, 12], [3], [4, 14]]
    t.replace(t.labels, [5])
    assert t.batch(queries[::-1], resume=resume)[0] == found[::-1]


def test_a_subquery_of_the_searched_table_has_its_querys_schema(tables):
    t = tables
    for old, new in [("grasp", "grasp_old"), ("other", "grasp")]:
        t.frames.refresh().update_schema().rename_column(old, new).commit()
    t.service.catch_up(t.frames)
    reading = {"schema_id": t.frames.schema().schema_id}
    query = {"filter": t.own, "limit": 100}
    found, _ = t.batch([query, query | {"reading": reading}], snapshot={"exact": t.new})
    assert found == [[4, 14], list(range(20))]
    assert len(t.handle().mine(**query, snapshot=t.new, reading=reading)) == 20


def test_a_subquery_of_the_searched_table_follows_a_record_to_another_snapshot(shared):
    t, file, request = shared, shared.file(), shared.file("json")
    mined = t.handle().mine(filter=t.own, snapshot=t.old)
    assert ids_in(t.handle().mine(**mined.query | {"snapshot": t.new}).to_arrow()) == [4, 14]
    t.shell(f"--filter={t.own}", f"--snapshot={t.old}", "-o", file, command="mine")
    request.write_bytes(pq.read_metadata(file).metadata[b"mine"])
    assert t.written(f"--request={request}", f"--snapshot={t.new}", command="mine") == [4, 14]


def test_a_cursor_keeps_a_side_that_one_page_does_not_read(tables):
    t, rate = tables, {"aggregates": {"slips": f"sum({tables.filter})"}}
    first = t.service.search(t.name, limit=1, **rate)
    second = t.service.search(t.name, limit=1, cursor=first["next_cursor"])
    t.replace(t.labels, [5])
    third = t.service.search(t.name, limit=1, cursor=second["next_cursor"], **rate)
    assert third["aggregates"] == first["aggregates"]
    with pytest.raises(Refused, match="read one snapshot of it"):
        newest = {t.side: head_of(t.labels)}
        t.service.search(t.name, cursor=second["next_cursor"], side_snapshots=newest)


def test_pythons_pages_go_on_while_the_labels_are_written(tables):
    t, found = tables, []
    sides = {t.side: {"at_least": t.labels}}
    for page in t.handle().pages(filter=t.filter, side_snapshots=sides, limit=1):
        found += ids_in(page.to_arrow())
        t.replace(t.labels, [5])
    assert found == [2, 12]


def test_a_side_may_be_chosen_by_a_datetime(shared):
    then = datetime.fromisoformat(shared.then).replace(tzinfo=None)
    for choice in [then, {"as_of": then}]:
        found = shared.handle().search(filter=shared.filter, side_snapshots={shared.side: choice})
        assert ids_in(found.to_arrow()) == [1, 11]


def test_the_query_of_an_export_stays_on_its_snapshot_and_definition(tables):
    t, handle, files = tables, tables.handle(), [tables.file(), tables.file()]
    t.lake.lakepin("keep", t.name, "slips")
    for file, ref in zip(files, ["main", "slips"], strict=True):
        handle.export(file, ref=ref, filter="grasp = 'slip'")
    t.lake.lakepin("index", "alter", t.name, "--remove=grasp", "--wait")
    eventually(lambda: "grasp" not in t.service.status(t.name)["index"]["filter"])
    assert ids_in(handle.search(**lakepin.Export.read(files[1]).query).to_arrow()) == [4, 14]
    handle.export(files[0], ref="main", filter="id > 17")
    writer.append(t.frames.refresh(), rows([20]))
    t.service.catch_up(t.frames)
    assert ids_in(handle.search(**lakepin.Export.read(files[0]).query).to_arrow()) == [18, 19]


def test_a_batch_is_repeated_by_the_kept_name_of_its_labels(tables):
    t, handle = tables, tables.handle()
    t.lake.lakepin("keep", t.side, "slips")
    first = handle.search(filter=t.filter, side_snapshots={t.side: {"ref": "slips"}})
    t.lake.lakepin("index", "alter", t.side, "--remove=grasp", "--wait")
    eventually(lambda: "grasp" not in t.service.status(t.side)["index"]["filter"])
    same = {"side_snapshots": first.side_snapshots, "reading": first.reading}
    assert ids_in(handle.batch([{}], filter=t.filter, **same).to_arrow()) == [2, 12]


@pytest.mark.parametrize("seen_by", ["search", "subquery"])
def test_a_clients_subqueries_do_not_go_back(shared, monkeypatch, seen_by):
    t, open_ = shared, lakepin.nodes.Node._open

    def lagging(node, path, body, *arguments, **options):
        """As a node that serves the old labels, unless it is asked for more."""
        request = json.loads(body)
        for query in request.get("queries", [request]):
            if t.side in query.get("filter", "") and not query.get("side_snapshots"):
                query["side_snapshots"] = {t.side: t.old_side}
        return open_(node, path, json.dumps(request).encode(), *arguments, **options)

    client = lakepin.Client(t.service.urls)
    handle = client.table(t.name)
    client.table(t.side).search() if seen_by == "search" else handle.search(filter=t.filter)
    monkeypatch.setattr(lakepin.nodes.Node, "_open", lagging)
    assert ids_in(t.handle().search(filter=t.filter).to_arrow()) == [1, 11]
    assert ids_in(handle.search(filter=t.filter, as_of=t.then).to_arrow()) == [1]
    for result in [
        handle.search(filter=t.filter),
        handle.batch([{}], filter=t.filter),
        handle.mine(filter=t.filter),
    ]:
        assert ids_in(result.to_arrow()) == [2, 12]


@pytest.mark.parametrize(
    ("command", "source"), [("search", "--request"), ("search", "--batch"), ("mine", "--request")]
)
def test_a_flag_for_the_searched_snapshot_leaves_the_choice_for_the_labels(shared, command, source):
    t, file = shared, shared.file("json")
    for choice in {"ref": "old"}, {"as_of": t.then}:
        request = {"filter": t.filter, "snapshot": choice, "side_snapshots": {t.side: choice}}
        file.write_text(json.dumps(request))
        for flag in "--ref=main", f"--snapshot={t.new}":
            assert t.written(f"{source}={file}", flag, command=command) == [1, 11]


def test_a_subquery_of_the_searched_table_follows_the_query_of_a_commands_export(shared):
    t, file = shared, shared.file()
    t.shell(f"--filter={t.own}", f"--snapshot={t.old}", "--all", "-o", file)
    query = lakepin.Export.read(file).query
    assert ids_in(t.handle().search(**query).to_arrow()) == [3]
    assert ids_in(t.handle().search(**query | {"snapshot": t.new}).to_arrow()) == [4, 14]


def test_keep_leaves_no_tag_if_the_labels_take_no_commits(tables):
    t, old_trino = tables, {"trino_query_id": "20240101_000000_00001_abcde"}
    t.labels.refresh().append(rows([20]), snapshot_properties=old_trino)
    t.service.catch_up(t.labels)
    refused = t.shell(f"--filter={t.filter}", "--keep=half", check=False)
    assert refused.returncode == 2 and "makes no commits" in refused.stderr
    assert "half" not in tags_of(t.frames)


@pytest.mark.parametrize("flag", ["--facets=missing", "--group-by=missing", "--limit=20000 --all"])
def test_keep_leaves_no_tag_if_its_counts_or_its_limit_are_refused(tables, flag):
    refused = tables.shell(*flag.split(), "--keep=facets", check=False)
    assert refused.returncode == 2 and "facets" not in tags_of(tables.frames)


def test_keep_takes_counts_beside_a_subquery_of_a_chosen_snapshot(tables):
    t = tables
    side = f"--side-snapshot={'.'.join(t.labels.name())}=main"
    t.shell(f"--filter={t.filter}", side, "--count", "--limit=5", "--keep=counted")
    assert "counted" in tags_of(t.frames) and "counted" in tags_of(t.labels)
