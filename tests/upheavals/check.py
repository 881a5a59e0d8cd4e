"""Holds each exchange of a run against what its writers and its operator did."""

from functools import cache

from harness import Oracle, Refused

from .run import metric_of

FRESH_SECONDS = 60
WORTH_A_RETRY = (429, 503, 504)


class Checker:
    def __init__(self, run):
        self.run, self.metric_of_tag, self.recalls = run, {}, []
        self.oracle = cache(lambda id, metric: Oracle(run.ledger.rows_of(id), metric=metric))

    def check(self, exchange):
        if isinstance(exchange.answer, Refused):
            return self._check_refusal(exchange)
        snapshot, metric = int(exchange.answer["snapshot"]["id"]), metric_of(exchange.answer)
        if tag := exchange.request.get("snapshot", {}).get("ref"):
            self._check_kept(tag, snapshot, metric)
        else:
            self._check_head(exchange, snapshot, metric)
        recall = self.oracle(snapshot, metric).check(exchange.request, exchange.answer)
        if exchange.answer["hits"]:
            self.recalls.append(recall)

    def _check_kept(self, tag, snapshot, metric):
        kept = self.run.kept[tag]
        assert snapshot == kept.snapshot, f"{tag} has moved"
        first = self.metric_of_tag.setdefault(tag, metric)
        assert metric == first and metric in kept.metrics, f"{tag} has another definition"

    def _check_head(self, exchange, snapshot, metric):
        fresh = exchange.sent - FRESH_SECONDS, exchange.received
        tables = [
            table
            for table in self.run.tables
            if exchange.name in table.names.between(*fresh)
            and snapshot in table.heads.between(*fresh)
        ]
        assert tables, f"{snapshot} was not lately the head of {exchange.name}"
        during = exchange.sent, exchange.received
        assert any(metric in it.metrics.between(*during) for it in tables), "another definition"
        if least := exchange.request.get("snapshot", {}).get("at_least"):
            assert int(least) in self.run.ledger.lineage(snapshot), "older than was asked"

    def _check_refusal(self, exchange):
        """One that is not worth a retry must be true."""
        refused, during = exchange.answer, (exchange.sent, exchange.received)
        if refused.status in WORTH_A_RETRY:
            return
        least = exchange.request.get("snapshot", {}).get("at_least")
        if self.run.owed_name.between(*during) != {exchange.name}:
            assert refused.status in (404, 409, 410), refused
        else:
            assert least and refused.status in (409, 410), refused
            heads = self.run.table.heads.between(*during)
            assert any(int(least) not in self.run.ledger.lineage(it) for it in heads), refused
