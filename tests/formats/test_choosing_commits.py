"""No upgrade leaves a table with a guard that can age out (L80), or with a lone one (L90)."""

import json
from pathlib import Path

import pytest
from changes import writer
from changes.checks import index_folder, index_status, outcome, pins, refusal
from formats.histories import readdress, recorded_address
from formats.test_old_indexers import old_indexer
from harness import Lake, Service, eventually
from harness.archives import TABLE, register

ENDLESS = 2**63 - 1
ARCHIVES = {
    "8ee7dcd": ("format-4.tar.gz", 4),
    "bfd5146d": ("format-5-bfd5146d.tar.gz", 5),
    "bb048b95": ("format-6.tar.gz", 6),
}


class Earlier:
    """The index that an earlier release has left, at its own address."""

    def __init__(self, lake, release):
        archive, self.format = ARCHIVES[release]
        self.lake, self.table = lake, register(lake, Path(__file__).parent / archive)
        readdress(lake, recorded_address(self.table.properties), lake.catalog_uri)
        self.folder = index_folder(lake, self.table.refresh())
        self.work = self.folder / f"work/{self.format}"
        (self.work / "planner").unlink(missing_ok=True)
        ((self.guard, ref),) = self.tags("lakepin-head-").items()
        self.guarded, self.ages = ref.snapshot_id, ref.max_ref_age_ms != ENDLESS
        self.rows = self.table.scan(limit=1).to_arrow()

    def tags(self, prefix="lakepin-"):
        return {
            name: it for name, it in self.table.refresh().refs().items() if name.startswith(prefix)
        }

    def is_upgraded(self):
        return json.loads((self.folder / "state.json").read_text())["format"] != self.format

    def choose(self, choice):
        self.lake.lakepin("index", "commits", TABLE, choice)

    def has_a_last_pair(self):
        endless = [it.snapshot_id for it in self.tags().values() if it.max_ref_age_ms == ENDLESS]
        return self.guard not in self.tags() and endless.count(self.guarded) >= 2

    def check_mode(self, service, choice):
        service.catch_up(self.table)
        eventually(lambda: not (self.folder / "commits.json").exists())
        head = writer.append(self.table, self.rows)
        written = self.table.metadata_location
        service.catch_up(self.table)
        assert index_status(self.lake, self.table)["commits"] == (choice == "on")
        if choice == "on":
            assert head in pins(self.table)
            assert [it.max_ref_age_ms for it in self.tags("lakepin-head-").values()] == [ENDLESS]
        else:
            self.lake.lakepin("index", "drop", TABLE, "--force")
            assert self.has_a_last_pair() and self.table.metadata_location == written
            assert not any(key.startswith("lakepin") for key in self.table.properties)


@pytest.fixture(params=ARCHIVES)
def earlier(tmp_path, request):
    with Lake(tmp_path, commits=True) as lake:
        yield Earlier(lake, request.param)


@pytest.mark.parametrize("choice", ["on", "off"])
def test_indexers_leave_it_alone_until_the_operator_has_chosen(earlier, choice):
    lake, file = earlier.lake, earlier.table.metadata_location
    service = Service(lake, nodes=1, indexers=0)
    service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
    eventually(lambda: "index commits" in (service.folder / "indexer-0.log").read_text())
    doctor = lake.lakepin("doctor", TABLE, "--json", check=False)
    assert doctor.returncode == 7 and f"index commits {TABLE} off" in doctor.stdout
    assert "on` or `off" in lake.lakepin("index", "drop", TABLE, "--force", check=False).stderr
    assert not earlier.is_upgraded() and earlier.table.refresh().metadata_location == file
    earlier.choose(choice)
    earlier.check_mode(service, choice)


@pytest.mark.parametrize("earlier", ["bb048b95"], indirect=True)
def test_the_status_and_a_nodes_refusal_name_the_missing_choice(earlier):
    """B281. This guard cannot age out, so nodes serve the table while its index is fresh."""
    lake, remedy = earlier.lake, f"index commits {TABLE} off"
    head = writer.append(earlier.table, earlier.rows)
    service = Service(lake, nodes=1, indexers=0)
    refused = refusal(service, TABLE, snapshot={"at_least": str(head)}, deadline_ms=2000)
    assert refused.code == "index_behind" and remedy in refused.message
    assert remedy in "".join(index_status(lake, earlier.table)["warnings"])
    earlier.choose("off")
    assert remedy not in "".join(index_status(lake, earlier.table)["warnings"])


@pytest.mark.parametrize("earlier", ["bb048b95"], indirect=True)
@pytest.mark.parametrize("choice", ["on", "off"])
def test_bind_and_doctor_tell_of_a_choice_that_waits(earlier, choice):
    """B520."""
    with old_indexer(earlier.work):
        earlier.choose(choice)
        for command in [("doctor", TABLE), ("index", "bind", TABLE, "--add")]:
            said = earlier.lake.lakepin(*command, check=False).stdout
            assert f" {choice} once an indexer of this release has upgraded" in said
            assert "makes no commits" not in said


@pytest.mark.parametrize("choice", ["on", "off"])
def test_a_choice_before_the_rollout_fails_no_query(earlier, choice):
    with old_indexer(earlier.work):
        earlier.choose(choice)
        assert earlier.has_a_last_pair() == (choice == "off")
        service = Service(earlier.lake, nodes=1, indexers=0)
        service.start_indexer(0, AWS_ACCESS_KEY_ID="indexer")
        eventually(lambda: "earlier release" in (service.folder / "indexer-0.log").read_text())
        assert outcome(service, TABLE) == "ok" and not earlier.is_upgraded()
    (earlier.work / "planner").unlink()
    service.restart_node(0)
    eventually(
        lambda: outcome(service, TABLE) != "ok" and pytest.fail("refused") or earlier.is_upgraded()
    )
    earlier.check_mode(service, choice)


def test_a_guard_that_earlier_indexers_have_put_back_is_replaced_at_the_upgrade(earlier):
    guard = earlier.tags()[earlier.guard]
    earlier.choose("off")
    change = earlier.table.refresh().manage_snapshots()
    for name in earlier.tags():
        change = change.remove_tag(name)
    change.create_tag(guard.snapshot_id, earlier.guard, guard.max_ref_age_ms).commit()
    earlier.check_mode(Service(earlier.lake, nodes=1), "off")


def test_nodes_refuse_a_table_whose_guard_nobody_renews(earlier):
    for name in earlier.table.refs():
        if name != "main" and not name.startswith("lakepin-"):
            earlier.table.manage_snapshots().remove_tag(name).commit()
    with old_indexer(earlier.work):
        service = Service(earlier.lake, nodes=1, indexers=0)
        assert outcome(service, TABLE) == "ok"
    (earlier.work / "planner").unlink()
    if earlier.ages:
        eventually(lambda: outcome(service, TABLE, deadline_ms=500) != "ok", timeout=120)
    service.restart_node(0)
    assert outcome(service, TABLE, deadline_ms=2000) == ("index_behind" if earlier.ages else "ok")
    earlier.choose("off")
    service.catch_up(earlier.table)
