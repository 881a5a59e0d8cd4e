"""Whether one kind of query finds enough of the nearest rows."""

from dataclasses import dataclass, field
from fractions import Fraction

LEAST_RECALL = Fraction(95, 100)
# The promise is about ten hits. So a longer page weighs no more than that, and a shorter one less.
PROMISED_HITS = 10
# Recall is a mean. A kind with fewer such pages than this is judged as if the rest were perfect.
RECALL_SAMPLE = 20
WORST_KEPT = 8


@dataclass
class Recall:
    sought: int = 0
    missed: Fraction = Fraction(0)
    # The pages that have missed most: their recall, their hits, and those of the pages before.
    worst: list = field(default_factory=list)

    def note(self, recall, exchange):
        hits, earlier = len(exchange["answer"]["hits"]), exchange.get("earlier", {}).get("hits", [])
        weight = min(hits, PROMISED_HITS)
        worst = [(recall, hits, len(earlier))] if recall < 1 else []
        self.add(Recall(weight, weight * (1 - recall), worst))

    def add(self, other):
        self.sought += other.sought
        self.missed += other.missed
        self.worst = sorted(self.worst + other.worst)[:WORST_KEPT]

    def mean(self):
        return float(1 - self.missed / self.sought)

    def is_too_low(self):
        return 1 - self.missed / max(self.sought, RECALL_SAMPLE * PROMISED_HITS) < LEAST_RECALL

    def __str__(self):
        pages = (f"{recall * hits} of {hits} after {before}" for recall, hits, before in self.worst)
        return (
            f"{self.mean():.4f} of {self.sought} hits, and the worst pages had {', '.join(pages)}"
        )
