"""The second snapshot that `since` or a join reads, which is judged as a query of it would be."""

from .answers import ERRORS, SNAPSHOT, require
from .catalog import TABLE

STARTS_OF_REFUSALS = "since.snapshot: ", f"subquery of {TABLE}: "


def side_choice(request):
    return request.get("since", {}).get("snapshot") or request.get("side_snapshots", {}).get(TABLE)


def side_name(answer):
    return answer.get("since") or answer.get("side_snapshots", {}).get(TABLE)


def is_refused_for_side(exchange):
    error = exchange["answer"].get("error", {}) if isinstance(exchange["answer"], dict) else {}
    return error.get("message", "").startswith(STARTS_OF_REFUSALS)


def of_side(exchange):
    """The exchange, as if it had asked for its second snapshot alone."""
    side = {name: exchange[name] for name in ["kind", "node", "sent", "done", "status", "answer"]}
    side["request"] = {"snapshot": side_choice(exchange["request"])}
    if earlier := exchange.get("earlier"):
        side["earlier"] = earlier | {"snapshot": side_name(earlier)}
    return side


def check_side(choices, exchange):
    request, answer = exchange["request"], exchange["answer"]
    if side_choice(request):
        choices.check(of_side(exchange) | {"answer": {"snapshot": side_name(answer)}})
    elif "join" in request:
        require(side_name(answer) == answer["snapshot"], SNAPSHOT, "a join with another snapshot")
    if "since" in request:
        lineage = choices.timeline.lineage(answer["snapshot"]["id"])
        require(answer["since"]["id"] in lineage, SNAPSHOT, "`since` is no ancestor")


def check_refusal_of_side(choices, exchange):
    """Returns its code."""
    side, error = of_side(exchange), exchange["answer"]["error"]
    if error["code"] == "snapshot_expired" and "the history between" in error["message"]:
        require(has_lost_history(choices, exchange), ERRORS, "an untrue snapshot_expired")
        return error["code"]
    if error["code"] != "bad_request":
        return choices.check_refusal(side)
    lineages = map(choices.timeline.lineage, choices.named_by(exchange))
    is_true = not all(lineage.issuperset(choices.named_by(side)) for lineage in lineages)
    require(is_true and "is no ancestor" in error["message"], ERRORS, "an untrue bad_request")
    return error["code"]


def has_lost_history(choices, exchange):
    """Whether a snapshot has expired that lies between that of `since` and the answering one."""
    lineage, done = choices.timeline.lineage, exchange["done"]
    return "earlier" not in exchange and any(
        choices.timeline.has_expired(between, done)
        for now in choices.named_by(exchange)
        for then in choices.named_by(of_side(exchange))
        for between in lineage(now) - lineage(then)
    )
