"""No argument of Python or of the command line is ignored, whatever stands beside it (W229).

Each call with two arguments must be refused, or else both must reach a node and show in the result.
What a node makes of them is the subject of `test_field_pairs.py`. A new one needs a sample here.
"""

import inspect
import itertools
import re
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field

import pytest
from harness import FRAME_INDEX, Service, frames
from harness.encoders import StandIn
from harness.relay import Relay
from web.steps import PIXEL

import lakepin

CONSENTS = True
TABLE = "robots.frames"
WINDOW = {"by": "episode_id", "order": "captured_at", "around": "1s"}
STEPS = ["frame_id < 99", "frame_id > 0"]
CLIPS = {"by": ["episode_id"], "order": "frame_id", "steps": STEPS, "within": 9}
SOURCES = {"like", "vector", "prompt", "image"}


@dataclass
class Sample:
    value: object
    sent: str
    """What a request holds because of it."""
    needs: list = field(default_factory=list)
    shown: str = ""
    """What the output holds because of it."""


@pytest.fixture(scope="module")
def service(lake):
    with StandIn() as encoder:
        yield Service(lake, nodes=1, LAKEPIN_ENCODER=f"{TABLE}:embedding={encoder.url}")


@pytest.fixture(scope="module")
def samples(lake, service):
    """By the name of Python's argument."""
    table = lake.create_table(TABLE, frames(0, 120))
    service.index(table, *FRAME_INDEX)
    earlier = table.current_snapshot().snapshot_id
    table.append(frames(120, 120))
    service.catch_up(table)
    lake.lakepin("keep", TABLE, "v1")
    first = service.search(table)
    head, cursor, then = first["snapshot"]["id"], first["next_cursor"], first["snapshot"]
    fused, hits = ["like", "text", "rank"], "_position|hits: [1-9]"
    return {
        "like": Sample("frame_id = 1", '"frame_id = 1"'),
        "vector": Sample([0.375] * 32, "[0.375,"),
        "prompt": Sample("a cup", '"prompt":"a cup"'),
        "image": Sample(PIXEL, '"image":"'),
        "combine": Sample("nearest", '"combine":"nearest"', ["like"]),
        "unlike": Sample("frame_id = 70", '"frame_id = 70"', ["like"]),
        "max_distance": Sample(1.5, '"max_distance":1.5', ["like"]),
        "vector_column": Sample("embedding", '"column":"embedding"', ["like"]),
        "text": Sample("the", '"query":"the"'),
        "text_mode": Sample("any", '"mode":"any"', ["text"]),
        "text_column": Sample("notes", '"notes"', ["text"]),
        "text_columns": Sample(["notes"], '"columns":["notes"]', ["text"]),
        "filter": Sample("force < 9", "force < 9"),
        "since": Sample(earlier, f'"snapshot":{{"exact":"{earlier}"}}', ["since_key"]),
        "since_key": Sample(["frame_id"], '"key":["frame_id"]', ["since"]),
        "since_now": Sample("2030-01-01T00:00:00Z", '"now":"2030-', ["since", "since_key"]),
        "join": Sample({"own": (TABLE, ["frame_id"])}, f'"join":{{"own":{{"table":"{TABLE}"'),
        "now": Sample("2031-01-01T00:00:00Z", '"now":"2031-'),
        "reading": Sample({"schema_id": 0}, '"reading":{"schema_id":0'),
        "select": Sample(["video_uri"], '"select":["video_uri"]', shown=hits),
        "limit": Sample(97, '"limit":97', shown=hits),
        "distinct_by": Sample("episode_id", '"distinct_by":"episode_id"'),
        "order_by": Sample("force DESC", '"order_by":"force DESC"', shown=hits),
        "sample": Sample({"seed": 77, "key": ["frame_id"]}, '"seed":77', shown=hits),
        "clips": Sample(CLIPS, '"steps":["frame_id < 99","frame_id > 0"]', shown=hits),
        "rank": Sample("fusion", '"rank":"fusion"', ["like", "text"]),
        "vector_weight": Sample(2.5, '"vector":2.5', fused),
        "text_weight": Sample(3.5, '"text":3.5', fused),
        "count": Sample(True, '"count":true', shown=r"'count': \d|hits: \d+ of|matching: "),
        "facets": Sample(["reviewed"], '"facets":["reviewed"]', shown=r"'facets': {|reviewed: "),
        "group_by": Sample("upper(model)", '"upper(model)"', shown=r"V\d"),
        "aggregates": Sample({"total": "sum(force)"}, '"total":"sum(force)"', shown="total"),
        "exact": Sample(True, '"exact":true'),
        "explain": Sample(True, '"explain":true', shown="stages"),
        "allow_partial": Sample(True, '"allow_partial":true'),
        "deadline_ms": Sample(43_210, '"deadline_ms":4'),
        "max_staleness_ms": Sample(76_543, '"max_staleness_ms":76543'),
        "priority": Sample("bulk", '"priority":"bulk"'),
        "cursor": Sample(cursor, cursor, shown=hits),
        "at_least": Sample(head, f'"at_least":"{head}"'),
        "snapshot": Sample(head, f'"exact":"{head}"'),
        "as_of": Sample(then["committed_at"], '"as_of":"'),
        "ref": Sample("v1", '"ref":"v1"'),
        "side_snapshots": Sample({TABLE: head}, f'"side_snapshots":{{"{TABLE}"'),
        "min_separation": Sample(0.015, '"min_separation":0.015', ["like"]),
        "per": Sample({"model": 44}, '"per":{"model":44}'),
        "window": Sample(WINDOW, '"around":"1s"'),
    }


@contextmanager
def listening(service):
    """A node's URL, and the pieces that are sent to it."""
    relay, sent = Relay(service.urls[0]), []
    relay.before = sent.append
    with relay.serving() as url:
        yield url, sent


def with_needs(pair, samples):
    needs = {need for name in pair for need in samples[name].needs}
    return {*pair, *(needs - SOURCES if SOURCES & {*pair} else needs)}


def ignored(pair, samples, sent, output):
    sent = b"".join(sent).decode()
    lost = (it for it in pair if samples[it].sent not in sent)
    return [*lost, *(it for it in pair if not re.search(samples[it].shown, output))]


def shown(result):
    """All that a caller can get from what a call has returned."""
    if isinstance(result, lakepin.Export):
        return "_position"
    about = {name: part for name, part in vars(result).items() if not name.startswith("_")}
    return f"{about} {result.to_list()[:1]}"


CALLS = {
    "search": lambda table, _, query: table.search(**query),
    "aggregate": lambda table, _, query: table.aggregate(**{"group_by": "upper(model)"} | query),
    "pages": lambda table, _, query: next(table.pages(**query)),
    "export": lambda table, path, query: table.export(path, **query),
    "shared in a batch": lambda table, _, query: table.batch([{}], **query)[0],
    "own in a batch": lambda table, _, query: table.batch([query], all_pages=True)[0],
    "mine": lambda table, _, query: table.mine(**query),
}


@pytest.mark.parametrize("call", CALLS)
def test_python_ignores_no_argument(service, samples, tmp_path, call):
    own = set(inspect.signature(lakepin.Table.mine).parameters) - {"self", "progress", "query"}
    assert set(samples) == lakepin.Query.__optional_keys__ | own
    names, faults, answered = [it for it in samples if call == "mine" or it not in own], {}, 0
    with listening(service) as (url, sent):
        for pair in itertools.combinations(names, 2):
            query = {name: samples[name].value for name in with_needs(pair, samples)}
            sent.clear()
            try:
                with lakepin.Client(url) as client:
                    result = CALLS[call](client.table(TABLE), tmp_path / "hits.parquet", query)
            except lakepin.BadRequest:
                continue
            answered += 1
            if lost := ignored(pair, samples, sent, shown(result)):
                faults[pair] = lost
    assert not faults and answered > 250


def flags_of(samples, folder):
    """The same by the command's flags, with those that only it has."""
    (folder / "pixel.gif").write_bytes(PIXEL)
    (folder / "request.json").write_text('{"priority": "bulk"}')
    (folder / "batch.csv").write_text("frame_id,other\n3,x\n")
    values = {name: str(sample.value) for name, sample in samples.items()}
    values |= {"image": f"{folder}/pixel.gif", "select": "video_uri", "facets": "reviewed"}
    values |= {"aggregates": "total=sum(force)", "window": "1s", "since_key": "frame_id"}
    values |= {"sample": "77", "per": "model=44"}
    values |= {"side_snapshots": f"{TABLE}={samples['snapshot'].value}"}
    values |= {"join": f"own={TABLE}:frame_id"}
    renamed = {"aggregates": "aggregate", "side_snapshots": "side_snapshot"}
    flags = {
        renamed.get(name, name): Sample(values[name], it.sent, it.needs, it.shown)
        for name, it in samples.items()
    }
    flags["window"].needs = placed = ["window_by", "window_order"]
    flags["sample"].needs = ["sample_key"]
    clipped = ["step", "within", "clips_by", "clips_order"]
    return flags | {
        "step": Sample(STEPS, samples["clips"].sent, clipped, samples["clips"].shown),
        "within": Sample("9", '"within":"9"', clipped),
        "clips_by": Sample("episode_id", '"by":["episode_id"]', clipped),
        "clips_order": Sample("frame_id", '"order":"frame_id"', clipped),
        "sample_key": Sample("frame_id", '"key":["frame_id"]', ["sample"]),
        "window_before": Sample("3s", '"before":"3s"', placed),
        "window_after": Sample("4s", '"after":"4s"', placed),
        "no_merge": Sample("True", '"merge":false', ["window", *placed]),
        "request": Sample(f"{folder}/request.json", '"priority":"bulk"'),
        "window_by": Sample("episode_id", '"by":"episode_id"', ["window", "window_order"]),
        "window_order": Sample("captured_at", '"order":"captured_at"', ["window", "window_by"]),
        "all": Sample("True", "", shown=r"(?s)\A(?!.*more remain).*hits: "),
        "batch": Sample(f"{folder}/batch.csv", "/batch", ["batch_key"]),
        "batch_key": Sample("frame_id", "= '3'", ["batch"]),
        "repeat": Sample(f"{folder}/earlier.parquet", "frame_id >= 0"),
        "keep": Sample("v1", "", shown="kept snapshot"),
        "format": Sample("csv", "", shown=r'\A"'),
    }


@pytest.mark.parametrize("command", ["search", "mine"])
def test_the_command_ignores_no_flag(lake, service, samples, tmp_path, command):
    usage = lake.lakepin(command, "--help").stdout.split("Shared options:")[0]
    listed = {it.replace("-", "_") for it in re.findall(r"^ +(?:-\w, )?--([\w-]+)", usage, re.M)}
    # `mine` takes the flags of `search` that it does not list only to say why they cannot work.
    listed |= {"cursor", "count", "facets", "group_by", "aggregate", "allow_partial"}
    # `--follow` never ends, so `test_since.py` tries it.
    listed -= {"follow"}
    flags, names = flags_of(samples, tmp_path), listed - {"url", "retries", "output", "help"}
    start = [command, TABLE]
    earlier = ["--filter=frame_id >= 0", "-o", tmp_path / "earlier.parquet"]
    lake.lakepin(*start, f"--url={service.urls[0]}", *earlier)

    def faults_of(first):
        """Of the pairs that begin with it, by those that were answered."""
        faults, output = {}, ["-o", tmp_path / f"{first}.parquet"] * (command == "mine")
        with listening(service) as (url, sent):
            for pair in ((first, second) for second in names if second > first):
                given = [
                    f"--{it.replace('_', '-')}={value}"
                    for it in with_needs(pair, flags)
                    for value in (STEPS if it == "step" else [flags[it].value])
                ]
                words = [it.removesuffix("=True") for it in given]
                sent.clear()
                done = lake.lakepin(*start, f"--url={url}", *output, *words, check=False)
                # Each query of a batch is refused by itself.
                if done.returncode == 2 or done.returncode == 6 and "line 2: " in done.stderr:
                    continue
                assert done.returncode == 0, (words, done.stderr)
                # A flag replaces the field that a file records.
                tried = ["filter"] if pair == ("filter", "repeat") else pair
                faults[pair] = ignored(tried, flags, sent, done.stdout + done.stderr)
        return faults

    with ThreadPoolExecutor(4) as pool:
        answered = dict(it for found in pool.map(faults_of, names) for it in found.items())
    assert not {pair: lost for pair, lost in answered.items() if lost} and len(answered) > 350


@pytest.mark.parametrize(
    ("words", "cause"),
    [
        (["search", f"--side-snapshot={TABLE}=1", f"--side-snapshot={TABLE}=2"], "twice"),
        (["search", "--batch=vectors.npy", "--batch-key=frame_id"], "no --batch-key"),
        (["search", "--group-by=model", "--limit=0", "--select=model"], "applies to hits"),
        (["mine", "--allow-partial", "--output=set.parquet"], "whole or fails"),
        (["index", "alter", "--vector=", "--metric=l2"], "needs a vector column"),
    ],
)
def test_flags_that_would_have_no_effect_are_refused(lake, samples, tmp_path, words, cause):
    (tmp_path / "vectors.npy").write_bytes(b"\x93NUMPY")
    done = lake.lakepin(*words, TABLE, check=False, cwd=tmp_path)
    assert done.returncode == 2 and cause in done.stderr
