"""Which refusals are true where lakepin makes no commits, so that only the writer spares files."""

from .answers import ERRORS, LASTS, require
from .choices import EXPORTS, FRESH_SECONDS, Choices

# What expiry is asked to spare of the past heads.
SPARED_SECONDS = 300
REMEDIES = ["five minutes", "lakepin index commits robots.frames on"]


class ChoicesWithoutCommits(Choices):
    def check_refusal(self, exchange):
        """An expiry that ends any work is named, with both remedies, and only if there was one."""
        error = exchange["answer"]["error"]
        has_remedies = all(remedy in error["message"] for remedy in REMEDIES)
        if "no longer exists" in error["message"]:
            require(has_remedies, ERRORS, "a file that an expiry took, without the remedies")
        if has_remedies and error["code"] == "index_behind":
            require(self.has_lost_a_recent_head(exchange), ERRORS, "blames an expiry untruly")
        return super().check_refusal(exchange)

    def check_expiry(self, exchange):
        """Work under way may end once its snapshot has expired."""
        request = exchange["request"]
        is_under_way = "pinned" in exchange or "earlier" in exchange
        is_export = exchange["kind"] in EXPORTS and "snapshot" not in request
        if not (is_under_way or is_export):
            return super().check_expiry(exchange)
        pinned = exchange.get("pinned")
        has_expired = (
            self.timeline.has_expired(pinned, exchange["done"])
            if pinned
            else self.has_lost(exchange)
        )
        if not has_expired:
            return super().check_expiry(exchange)
        message = exchange["answer"]["error"]["message"]
        require(all(it in message for it in REMEDIES), LASTS, "work ended without the remedies")
        return True

    def has_lost_a_recent_head(self, exchange):
        """An indexer may take longer over a snapshot than a node serves it."""
        states = self.timeline.between(exchange["sent"] - 2 * FRESH_SECONDS, exchange["done"])
        return any(self.timeline.has_expired(it["head"], exchange["done"]) for it in states)
