"""Which snapshot may answer a request, and which refusals are true."""

from .answers import ERRORS, FRESH, LASTS, REPEATS, SNAPSHOT, Violation, require
from .owed import CURSOR_SECONDS, overlapping
from .queries import milliseconds
from .rig import FULL_HOLD_SECONDS

FRESH_SECONDS = 60
# The ways to name one snapshot, which is then served only while the lake retains it.
NAMING = {"exact", "ref", "as_of"}
EXPORTS = {"export", "mined"}
NAMED_WORK_ENDED = "expiry ended a cursor or a batch on a named snapshot"
UNPINNED_WORK_ENDED = "expiry ended work on a named snapshot before its pin could come"
READERS_PINS = "lakepin-pin-read-"
# In good health, a reader's pin has come with one of the commits of this time.
PIN_SECONDS = 15
STATUSES = {
    "bad_request": 400,
    "not_found": 404,
    "snapshot_abandoned": 409,
    "snapshot_expired": 410,
    "overloaded": 429,
    "index_behind": 503,
    "catalog_unavailable": 503,
    "store_unavailable": 503,
    "node_unavailable": 503,
    "deadline_exceeded": 504,
}


class Choices:
    def __init__(self, timeline, archive, hold_seconds, felt):
        self.timeline, self.archive = timeline, archive
        self.hold_seconds, self.felt = hold_seconds, felt
        # A shortened hold lets clean-up take a version that a node may still serve.
        self.is_hurried = hold_seconds < FULL_HOLD_SECONDS

    def check(self, exchange):
        """Checks which snapshot answered. Returns how long ago it was the head, if it had to be."""
        timeline, named = self.timeline, exchange["answer"]["snapshot"]
        wanted, sent, done = exchange["request"].get("snapshot", {}), *span_of(exchange)
        snapshot = timeline.snapshots.get(named["id"])
        require(snapshot and snapshot["at"] <= done, SNAPSHOT, "the snapshot was not committed")
        numbered = snapshot["sequence_number"] == named["sequence_number"]
        require(numbered, SNAPSHOT, "another snapshot's sequence number")
        if "earlier" in exchange:
            require(named == exchange["earlier"]["snapshot"], SNAPSHOT, "pages of two snapshots")
            return 0
        if "original" in exchange:
            return 0
        if wanted.keys() & NAMING:
            require(named["id"] in self.named_by(exchange), SNAPSHOT, "not the snapshot asked for")
            require(named["schema_id"] == snapshot["schema_id"], SNAPSHOT, "not its own schema")
            return 0
        if "at_least" in wanted:
            descends = wanted["at_least"] in timeline.lineage(named["id"])
            require(descends, FRESH, "not a descendant of `at_least`")
        seconds = exchange["request"].get("max_staleness_ms", 1000 * FRESH_SECONDS) / 1000
        admitted = exchange["answer"].get("staleness_ms", 1000 * FRESH_SECONDS) / 1000
        replaced_at, seconds = done, min(seconds, admitted)
        for state in reversed(timeline.between(sent - seconds, done)):
            if (state["head"], state["schema_id"]) == (named["id"], named["schema_id"]):
                return max(sent - replaced_at, 0)
            replaced_at = state["at"]
        raise Violation(FRESH, f"not the head in the last {seconds:g} s")

    def named_by(self, exchange):
        """The snapshots that may answer, newest first."""
        wanted, sent, done = exchange["request"].get("snapshot", {}), *span_of(exchange)
        if "earlier" in exchange:
            return [exchange["earlier"]["snapshot"]["id"]]
        if "original" in exchange:
            return [exchange["original"]["snapshot"]["id"]]
        if "exact" in wanted:
            return [wanted["exact"]]
        if "as_of" in wanted:
            return [self.timeline.moves[move]["head"] for move in self.moves_of(exchange)]
        if "ref" in wanted:
            return [state["refs"][wanted["ref"]] for state in self.timeline.between(sent, done)]
        states = reversed(self.timeline.between(sent - FRESH_SECONDS, done))
        return list(dict.fromkeys(state["head"] for state in states if state["head"]))

    def moves_of(self, exchange):
        """The moves of `main` that `as_of` may find. A commit lands a little after its own time."""
        at_ms = milliseconds(exchange["request"]["snapshot"]["as_of"])
        first, last = (self.timeline.move_before(at_ms, by) for by in span_of(exchange))
        return range(last, first - 1, -1)

    def check_refusal(self, exchange):
        """An error that is not worth a retry must be true. Returns its code."""
        request, error, done = exchange["request"], exchange["answer"]["error"], exchange["done"]
        code, wanted = error["code"], request.get("snapshot", {})
        documented = code in STATUSES and STATUSES[code] == exchange["status"] and error["message"]
        require(documented, ERRORS, f"{exchange['status']} {code} for a sound request")
        match code:
            case "bad_request" if "original" in exchange:
                require(self.names_a_change(exchange), REPEATS, "a refusal that names no change")
                true = True
            case "bad_request":
                scans = map(self.archive.scan, self.named_by(exchange))
                true = not all(scan.has_examples(request) for scan in scans)
            case "not_found":
                # It may have expired before any indexer saw it.
                true = self.timeline.has_expired(wanted.get("exact"), done)
            case "snapshot_abandoned":
                true = "at_least" in wanted and self.timeline.was_abandoned(
                    wanted["at_least"], done
                )
            case "snapshot_expired":
                true = self.check_expiry(exchange)
            case _:
                true = True
        require(true, ERRORS, f"an untrue {code}")
        return code

    def check_expiry(self, exchange):
        """Whether a `snapshot_expired` is true. It must not end work that is owed its files."""
        is_named = exchange["request"].get("snapshot", {}).keys() & NAMING or "original" in exchange
        is_old = exchange["done"] - exchange.get("earlier", exchange)["sent"] > CURSOR_SECONDS
        may_end = is_old or self.is_hurried
        if is_named:
            if not self.has_lost(exchange):
                return may_end and self.has_other_columns(exchange)
            is_under_way = "pinned" in exchange or ("earlier" in exchange and not may_end)
            if is_under_way:
                began, ids = exchange.get("earlier", exchange)["sent"], self.named_by(exchange)
                lacked_pin = any(self.went_unpinned(id, began, exchange["done"]) for id in ids)
                raise Violation(LASTS, UNPINNED_WORK_ENDED if lacked_pin else NAMED_WORK_ENDED)
            return True
        if "pinned" in exchange:
            require(self.began_after_its_hold(exchange), LASTS, "a batch ended early")
            return True
        if "earlier" not in exchange and exchange["kind"] not in EXPORTS:
            return False
        require(may_end, LASTS, "a cursor ended early")
        return self.has_lost(exchange) or self.has_other_columns(exchange)

    def began_after_its_hold(self, batch):
        """Whether its snapshot had expired before it began, and rightly. A node that a fault keeps
        from the news serves one for a minute, which only a shortened hold does not cover."""
        snapshot, timeline = batch["pinned"], self.timeline
        if not (self.is_hurried and timeline.has_expired(snapshot, batch["sent"])):
            return False
        faults = overlapping(self.felt, batch | {"done": batch["sent"]})
        if not {fault["target"] for fault in faults} & {None, "store", f"node-{batch['node']}"}:
            return False
        expired_at = timeline.expired_at[snapshot]
        states = timeline.between(expired_at - self.hold_seconds, expired_at)
        return all(state["head"] != snapshot for state in states)

    def went_unpinned(self, snapshot, began, done):
        """Whether it expired in a way that is left of known bug B3: with no reader's pin of under a
        hold, and either at once or beside a fault."""
        if not self.timeline.has_expired(snapshot, done):
            return False
        expired_at = self.timeline.expired_at[snapshot]

        def tags(states):
            return {name for it in states for name, id in it["refs"].items() if id == snapshot}

        *earlier, last, _ = self.timeline.between(expired_at - self.hold_seconds, expired_at)
        # An expiry that was already on its way takes the last state's tags with it.
        gone = tags(earlier[1:]) - tags([*earlier[:1], last])
        return not any(name.startswith(READERS_PINS) for name in gone) and bool(
            expired_at < began + PIN_SECONDS
            or overlapping(self.felt, {"sent": began - PIN_SECONDS, "done": expired_at})
        )

    def has_other_columns(self, exchange):
        """Whether a cursor's schema was not its snapshot's own, and has been replaced since."""
        first = exchange.get("earlier") or exchange.get("original")
        if not first:
            return False
        named = first["snapshot"]
        own = self.timeline.snapshots[named["id"]]["schema_id"]
        states = self.timeline.between(*span_of(exchange))
        return named["schema_id"] not in [own, states[-1]["schema_id"]]

    def has_lost(self, exchange):
        """Whether expiry has taken the snapshot, or the entry that ends its time as the head."""
        snapshots = self.named_by(exchange)
        if "as_of" in exchange["request"].get("snapshot", {}) and "earlier" not in exchange:
            later = [self.timeline.moves[move + 1 : move + 2] for move in self.moves_of(exchange)]
            snapshots += [state["head"] for states in later for state in states]
        return any(self.timeline.has_expired(id, exchange["done"]) for id in snapshots)

    def names_a_change(self, repeat):
        """Only the columns can change: the index is not altered, and exports are exact."""
        named = repeat["original"]["snapshot"]
        own = self.timeline.snapshots[named["id"]]["schema_id"]
        is_named = "the table's columns have changed" in repeat["answer"]["error"]["message"]
        states = self.timeline.between(repeat["sent"], repeat["done"])
        return is_named and all(named["schema_id"] != it for it in [own, states[-1]["schema_id"]])


def span_of(exchange):
    return exchange["sent"], exchange["done"]
