"""What the events show without any query. Each check takes the record."""

import math
from functools import cache

import pyarrow.compute as pc
import pyarrow.parquet as pq

from ..tables import EPISODE_ROWS, LABELS, NAMES
from .promises import Promise, require


def confirmed_appends_were_committed(record):
    for append in record.during("statement", -math.inf, math.inf, kind="append", error=None):
        states = record.states(append["name"], append["start"], append["end"])
        is_found = any(append["anchor"] in anchors(record.folder, it["head"]) for it in states)
        require(is_found, Promise.COMMITS, append)


def only_the_operator_undoes_commits(record):
    for before, change in record.changes:
        after, span = change["state"], (change["start"], change["end"])
        if before and after and not record.during("undo", *span):
            require(record.descends(after["head"], before["head"]), Promise.COMMITS, after["file"])
            if change["name"] != LABELS:
                lost = anchors(record.folder, before["head"]) - anchors(
                    record.folder, after["head"]
                )
                require(not lost, Promise.COMMITS, after["file"], "lacks", lost)


def spark_still_reads_every_file(record):
    """The other scans could use expired files too."""
    for scan in record.events["last scan"]:
        snapshot = record.spans[scan["name"]][-1].state["refs"].get(scan["ref"])
        promise = Promise.COMMITS if scan["ref"] == "main" else Promise.KEPT
        require(snapshot, promise, scan)
        [ids] = pq.read_table(record.folder / "scans" / snapshot, columns=["episode_id"])
        require(scan["found"] == [len(ids), pc.sum(ids).as_py()], promise, scan)


def lakepin_changes_only_what_is_its_own(record):
    def foreign_part(state, commands):
        own = {it["tag"] for it in commands}
        refs = state["refs"].items()
        refs = {name: it for name, it in refs if not (name in own or name.startswith("lakepin-"))}
        return state | {"file": None, "refs": refs}

    for before, change in record.changes:
        if change["who"] == "lakepin":
            require(record.has_consent, Promise.HARMLESS, "a commit without the consent", change)
            span = change["start"], change["end"]
            commands = record.during("keep", *span) + record.during("release", *span)
            old, new = foreign_part(before, commands), foreign_part(change["state"], commands)
            changed = [part for part in old if old[part] != new[part]]
            require(not changed, Promise.HARMLESS, change["state"]["file"], changed)


def kept_tags_stay(record):
    released_at = {it["tag"]: it["start"] for it in record.events["release"]}
    for keep in (it for it in record.events["keep"] if "snapshot" in it):
        tag, snapshot = keep["tag"], keep["snapshot"]
        require(snapshot and keep["asked"] in (None, snapshot), Promise.KEPT, keep)
        for _, change in record.changes:
            is_owed = keep["end"] < change["start"] and change["end"] < released_at.get(
                tag, math.inf
            )
            if is_owed and change["name"] in NAMES:
                require(change["state"]["refs"].get(tag) == snapshot, Promise.KEPT, keep)


def the_index_is_whole(record):
    for command in record.events["command"]:
        require(
            command["arguments"][0] != "verify" or not command["code"], Promise.VERIFIED, command
        )


def nothing_crashed(record):
    panics = [it for it in record.events["command"] if "panicked" in it["output"]]
    require(not (crashes := record.events["crash"] + panics), Promise.NO_CRASH, crashes)


def everything_recovered(record):
    for wait in record.events["wait"]:
        require(wait["succeeded"], Promise.RECOVERS, wait["what"])
    require(record.events["last scan"], Promise.RECOVERS, "the run did not reach its end")


@cache
def anchors(folder, snapshot):
    ids = pq.read_table(folder / "scans" / snapshot, columns=["frame_id"])["frame_id"].to_numpy()
    return set(ids[ids % EPISODE_ROWS == 0].tolist())


CHECKS = [
    confirmed_appends_were_committed,
    only_the_operator_undoes_commits,
    spark_still_reads_every_file,
    lakepin_changes_only_what_is_its_own,
    kept_tags_stay,
    the_index_is_whole,
    nothing_crashed,
    everything_recovered,
]
