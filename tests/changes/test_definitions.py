"""What `index alter` changes and prints, and what it leaves alone."""

import pyarrow as pa
from changes import writer
from changes.checks import index_folder, index_objects, index_status, outcome
from harness import eventually
from pyiceberg.types import LongType, StringType

VECTORS = pa.list_(pa.float32())


def rows(first=0):
    return pa.table(
        {
            "id": [first, first + 1, first + 2],
            "notes": ["two towels", "one towel", "a cup"],
            "task": ["fold", "fold", "pour"],
            "wrist": pa.array([[1, 0], [0, 1], [1, 1]], VECTORS),
            "head": pa.array([[0, 1], [1, 0], [1, 1]], VECTORS),
        }
    )


def alter(lake, name, *flags):
    """The changes that it prints."""
    done = lake.lakepin("index", "alter", name, "--wait", *flags)
    return [line.strip() for line in (done.stdout + done.stderr).splitlines() if line[:2] == "  "]


def towels(service, table, **snapshot):
    request = {"text": {"query": "towels"}, "count": True, "snapshot": snapshot or None}
    return [service.search(table, **request)["count"] for _ in service.urls]


def test_a_kept_name_keeps_its_definition_through_alters_and_repairs(own_service):
    service, name = own_service(memory="0", disk="0"), "robots.notes"
    lake, table = service.lake, service.lake.create_table(name, rows())
    service.index(table, "--text=notes", "--filter=id")
    lake.lakepin("keep", name, "before")
    alter(lake, name, "--stem=notes", "--remove=id")
    lake.lakepin("keep", name, "after")
    eventually(lambda: towels(service, table) == [2, 2])

    def names_hold():
        assert towels(service, table, ref="before") == [1, 1]
        assert towels(service, table, ref="after") == [2, 2]
        assert outcome(service, table, filter="id = 1", snapshot={"ref": "before"}) == "ok"

    names_hold()
    alter(lake, name, "--text=task")
    writer.append(table, rows(3))
    service.catch_up(table)
    names_hold()

    for path in index_objects(index_folder(lake, table)):
        path.unlink()
    for node, process in service.nodes.items():
        process.kill()
        process.wait()
        service.start_node(node)
    for kept in ("before", "after"):
        for node in service.nodes:
            request = {"node": node, "text": {"query": "cup"}, "snapshot": {"ref": kept}}
            eventually(lambda request=request: outcome(service, table, **request) == "ok")
    names_hold()


def test_adding_any_column_leaves_the_words_of_the_others(lake, name):
    lake.create_table(name, rows())
    lake.lakepin("index", "create", name, "--text=notes,task", "--stem=notes", "--plain=notes")
    for flags, line in [
        (["--add-filter=id", "--stem=task"], "from folded words to folded words, stemmed"),
        (["--add-vector=head", "--plain=task"], "to plain words, stemmed"),
    ]:
        printed = lake.lakepin("index", "alter", name, *flags).stdout
        assert line in printed and "notes" not in printed


def test_alter_edits_single_columns_and_prints_every_change(lake, service, name):
    table = lake.create_table(name, rows())
    service.index(table, "--vector=wrist", "--text=notes", "--stem=notes", "--filter=id")
    assert alter(lake, name, "--add-filter=task,id") == ["adds filter column task"]
    assert alter(lake, name, "--add-filter=TASK") == []
    assert alter(
        lake, name, "--add-vector=head", "--metric=l2", "--add-text=task", "--stem=task"
    ) == [
        "adds vector column head (l2)",
        "adds text column task (folded words, stemmed)",
    ]
    assert alter(lake, name, "--filter=notes") == [
        "adds filter column notes",
        "removes filter column id",
        "removes filter column task",
    ]
    assert alter(lake, name, "--vector=head,wrist", "--text=task,notes") == []
    index = index_status(lake, table)["index"]
    assert [one["column"] for one in index["vector"] + index["text"]] == [
        *("wrist", "head", "notes", "task")
    ]
    assert service.search(table, vector={"values": [1, 0]})["hits"][0]["row"]["id"] == 0
    assert alter(lake, name, "--remove=notes") == [
        "removes text column notes",
        "removes filter column notes",
        "leaves no default text column: queries must name theirs, until --text names one",
    ]
    for flags, cause in [
        (["--remove=id"], "no such column"),
        (["--remove=absent"], "absent"),
        (["--add-text=id"], "a text column is a string"),
        (["--remove=wrist,head,task"], "needs a vector, text or filter column"),
    ]:
        refused = lake.lakepin("index", "alter", name, *flags, check=False)
        assert refused.returncode == 2 and cause in refused.stderr


def test_a_column_that_was_renamed_there_and_back_is_indexed_when_added_again(lake, service, name):
    table = lake.create_table(name, rows())
    service.index(table, "--filter=id,task")
    table.update_schema().rename_column("task", "job").commit()
    table.update_schema().rename_column("job", "task").commit()
    table.update_schema().delete_column("task").commit()
    table.update_schema().add_column("task", StringType()).commit()
    service.catch_up(table)
    assert service.search(table, filter="task IS NULL", count=True)["count"] == 3


def test_an_alter_leaves_a_dropped_column_unless_it_replaces_its_kind(lake, service, name):
    table = lake.create_table(name, rows())
    service.index(table, "--text=notes,task", "--vector=wrist,head", "--filter=id")
    head = {"exact": str(table.metadata.current_snapshot_id)}
    table.refresh().update_schema().delete_column("notes").delete_column("wrist").commit()
    assert alter(lake, name, "--add-filter=task") == ["adds filter column task"]
    eventually(lambda: outcome(service, table, filter="task = 'fold'", snapshot=head) == "ok")
    assert set(towels(service, table, **head)) == {1}
    removed = "removes vector column wrist, which the table has dropped"
    assert alter(lake, name, "--vector=head") == [removed, "makes head the default vector column"]

    table.refresh().update_schema().add_column("notes", StringType()).commit()
    writer.append(table, rows(3).drop_columns("wrist"))
    service.catch_up(table)
    assert set(towels(service, table)) == {1}


def test_a_column_that_takes_a_dropped_ones_name_keeps_its_own_options(lake, service, name):
    table = lake.create_table(name, rows().append_column("better", rows()["notes"]))
    flags = ["--text=notes,better", "--stem=better", "--vector=wrist,head", "--metric=cosine,l2"]
    service.index(table, *flags)
    table.refresh().update_schema().delete_column("notes").delete_column("wrist").commit()
    table.update_schema().rename_column("better", "notes").rename_column("head", "wrist").commit()
    writer.append(table, rows(3).drop_columns("head"))
    service.catch_up(table)
    assert set(towels(service, table)) == {4}
    assert [it["metric"] for it in service.status(table)["index"]["vector"]] == ["l2"]


def test_an_alter_leaves_older_snapshots_a_column_that_was_added_again(lake, service, name):
    table = lake.create_table(name, rows())
    service.index(table, "--text=notes,task", "--stem=notes", "--filter=id")
    first = str(table.current_snapshot().snapshot_id)
    table.refresh().update_schema().delete_column("notes").delete_column("id").commit()
    table.update_schema().add_column("notes", StringType()).add_column("id", LongType()).commit()
    for column in ["wrist", "head"]:
        added = alter(lake, name, f"--add-vector={column}")
        assert added[0] == f"adds vector column {column} (cosine)"
        request = {"vector": {"column": column, "values": [1, 0]}, "snapshot": {"exact": first}}
        eventually(lambda it=request: outcome(service, table, **it) == "ok")
        assert set(towels(service, table, exact=first)) == {2}
        assert outcome(service, table, filter="id = 1", snapshot={"exact": first}) == "ok"


def test_a_later_rename_gives_a_kept_name_no_other_default_column(lake, service, name):
    table = lake.create_table(name, rows().append_column("draft", rows()["notes"]))
    service.index(table, "--text=task,notes", "--stem=notes")
    table.refresh().update_schema().delete_column("task").commit()
    writer.append(table, rows(3).drop_columns("task").append_column("draft", rows()["notes"]))
    service.catch_up(table)
    lake.lakepin("keep", name, "paper")
    table.refresh().update_schema().rename_column("draft", "task").commit()
    words, paper = {"query": "towels"}, {"ref": "paper"}
    eventually(lambda: {outcome(service, table, text=words) for _ in service.urls} == {"ok"})
    assert set(towels(service, table)) == {2}
    lake.lakepin("keep", name, "later")
    for _ in range(2):
        for _ in service.urls:
            assert outcome(service, table, text=words, snapshot=paper) == "bad_request"
        for _ in service.urls:
            in_notes = words | {"column": "notes"}
            assert service.search(table, text=in_notes, count=True, snapshot=paper)["count"] == 4
        assert set(towels(service, table, ref="later")) == {2}
        writer.append(table, rows(6))
        service.catch_up(table)


def test_create_and_remove_know_columns_that_were_dropped(lake, service, name):
    table, flags = lake.create_table(name, rows()), ["--text=notes", "--filter=id,task"]
    service.index(table, *flags)
    table.refresh().update_schema().delete_column("task").commit()
    table.update_schema().add_column("task", StringType()).commit()
    lake.lakepin("index", "create", name, *flags)
    table.refresh().update_schema().delete_column("task").commit()
    removal = "removes filter column task, which the table has dropped"
    assert alter(lake, name, "--remove=task") == [removal]


def test_remove_forgets_a_column_whose_drop_brought_back_an_earlier_schema(lake, service, name):
    table = lake.create_table(name, rows())
    service.index(table, "--filter=id,task")

    def change(how, *arguments):
        getattr(table.refresh().update_schema(), how)(*arguments).commit()
        service.catch_up(table)

    change("delete_column", "task")
    change("add_column", "task", StringType())
    change("rename_column", "task", "job")
    alter(lake, name, "--add-filter=notes")
    change("delete_column", "job")
    alter(lake, name, "--remove=job")
    change("add_column", "job", StringType())
    assert "job" not in index_status(lake, table)["index"]["filter"]


def test_an_alter_leaves_a_column_whose_namesake_is_unfit(lake, service, name):
    table = lake.create_table(name, rows())
    service.index(table, "--text=notes", "--filter=id")
    for kind in [LongType(), StringType()]:
        table.refresh().update_schema().delete_column("notes").commit()
        table.update_schema().add_column("notes", kind).commit()
        if kind == LongType():
            assert alter(lake, name, "--add-filter=task") == ["adds filter column task"]
    writer.append(table, rows(3))
    service.catch_up(table)
    assert set(towels(service, table)) == {1}
