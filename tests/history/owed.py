"""When a node owes its clients an answer, and by when it owes them some reply."""

from math import inf

from .answers import DEADLINES, require
from .sides import side_choice

DEFAULT_DEADLINE_MS, WORTH_A_RETRY = 5000, {429, 503, 504}
# A batch's query has two tries of 30 s, from when its turn comes.
BATCH_SECONDS = 60
# How long a cursor lasts at least, and how long the exporters go on asking for one page.
CURSOR_SECONDS, EXPORT_RETRY_SECONDS = 70, 55
# What a busy machine may add between a client and a node.
LATE_SECONDS = 2
# A partial answer keeps back up to a tenth of its time to be encoded.
EARLIEST_SHARE = 0.9
# A fault is felt for one second longer than it lasted, and for this long at most.
RECOVERY_SECONDS = 10


def deadline_of(exchange):
    if exchange["kind"] == "batch":
        return BATCH_SECONDS
    return exchange["request"].get("deadline_ms", DEFAULT_DEADLINE_MS) / 1000


def overlapping(spans, exchange):
    return [it for it in spans if it["start"] <= exchange["done"] and exchange["sent"] <= it["end"]]


class Owed:
    def __init__(self, events, indexers, exchanges):
        # When each snapshot was first served as the newest.
        self.served_at = {}
        for exchange in exchanges:
            is_plain = not exchange["request"].keys() & {"snapshot", "cursor"}
            if is_plain and exchange.get("status") == 200 and "snapshot" in exchange["answer"]:
                id, done = exchange["answer"]["snapshot"]["id"], exchange["done"]
                self.served_at[id] = min(self.served_at.get(id, done), done)
        self.away, self.indexers = events["away"], indexers
        self.felt = [
            fault | {"end": fault["end"] + min(fault["end"] - fault["start"] + 1, RECOVERY_SECONDS)}
            for fault in events["fault"]
        ]

    def reply(self, exchange):
        """Whether the node was running from the request to its end."""
        away = overlapping(self.away, exchange)
        return all(span["process"] != f"node-{exchange['node']}" for span in away)

    def answer(self, exchange):
        """Even in good health, a query may be refused if it has little time, or if it asks for a
        snapshot that may not be indexed yet. `at_least` one that has been served is owed."""
        wanted = exchange["request"].get("snapshot")
        served_at = self.served_at.get(wanted.get("at_least"), inf) if wanted else -inf
        is_indexed = served_at < exchange["sent"] and not side_choice(exchange["request"])
        has_time = deadline_of(exchange) >= DEFAULT_DEADLINE_MS / 1000
        return is_indexed and has_time and self.is_well(exchange)

    def is_well(self, exchange):
        """Whether the node, all its peers but one, an indexer, the store and the catalog were."""
        victims = {fault["target"] for fault in overlapping(self.felt, exchange)}
        return (
            not victims & {None, "store", f"node-{exchange['node']}"}
            and sum(victim.startswith("node") for victim in victims) <= 1
            and sum(victim.startswith("indexer") for victim in victims) < self.indexers
        )

    def export(self, exchange):
        """Whether no fault lasted for as long as an exporter waits."""
        faults = overlapping(self.felt, exchange)
        return all(fault["end"] - fault["start"] < EXPORT_RETRY_SECONDS for fault in faults)

    def check_deadline(self, exchange):
        took, deadline = exchange["done"] - exchange["sent"], deadline_of(exchange)
        is_in_time = took <= deadline + LATE_SECONDS or not self.reply(exchange)
        require(is_in_time, DEADLINES, "a reply long after the deadline")
        is_early = exchange["status"] == 504 and took < deadline * EARLIEST_SHARE
        require(not is_early, DEADLINES, "deadline_exceeded before the deadline")
