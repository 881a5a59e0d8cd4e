"""The operator, who does one thing at a time, and waits until lakepin has followed it."""

import math
import time
from contextlib import contextmanager

import requests

from ..tables import LABELS

FILTERS = "frame_id,episode_id,captured_at,model,reviewed,force,grade"
FIRST_DEFINITION = {"site": False, "task": False, "metric": "cosine"}
MOST_KEPT = 8


class Stuck(Exception):
    """Something still did not work long after the last fault."""


class Operator:
    """`tags` has every name that was ever kept, and `kept` those that were not released."""

    def __init__(self, rig, writers, faults, segment_rows, commits):
        self.rig, self.writers, self.faults, self.segment_rows = rig, writers, faults, segment_rows
        self.definition, self.tags, self.kept = FIRST_DEFINITION, [], []
        self.has_copy, self.gives_up_at = False, math.inf
        self.consent = ["--commits"] * commits

    def insist(self, what, attempt):
        with self.rig.noting("wait", what=what, succeeded=False) as noted:
            while not attempt():
                if time.monotonic() > self.gives_up_at:
                    raise Stuck(what)
                time.sleep(0.3)
            noted["succeeded"] = True

    def create_indexes(self):
        self._command("index", "create", LABELS, *self.consent, "--filter=episode_id,grasp")
        self._create(self.writers.name, self.definition)

    def alter(self, rng):
        with self._altering(rng):
            if rng.random() < 0.5:
                rng.choice([self.keep, self.tag_with_spark])(rng)

    def keep(self, rng):
        """The head, or the newest indexed snapshot. Without commits, only an engine sets a tag."""
        if not self.consent:
            return self.tag_with_spark(rng)
        with self._keeping(rng, by_engine=False) as (name, tag, asked):

            def attempt():
                # A try that failed may have set the tag.
                snapshot = asked or self._refs(name).get(tag)
                return self._risk(
                    rng, "keep", name, tag, *[f"--snapshot={snapshot}"] * bool(snapshot)
                )

            self.insist(f"keep {tag}", attempt)

    def tag_with_spark(self, rng):
        with self._keeping(rng, by_engine=True) as (name, tag, asked):
            statement = f"ALTER TABLE {name} CREATE TAG `{tag}` AS OF VERSION {asked}"
            self._bring_about(statement, lambda: tag in self._refs(name))
            self.insist(
                f"keep {tag}", lambda: self._risk(rng, "keep", name, tag, f"--snapshot={asked}")
            )

    def roll_back(self, rng):
        name = self.writers.name
        with self.writers.expiry, self.rig.noting("undo", kind="rollback"):
            state = self.rig.watch.state(name)
            parent = state["snapshots"][state["head"]]["parent"]
            if parent in state["snapshots"]:
                statement = f"CALL system.rollback_to_snapshot('{name}', {parent})"
                self.writers.run("rollback", "sql", statement)

    def drop_and_add_column(self, rng):
        """The new column is indexed in the old one's place, and is null in all earlier rows."""
        name = self.writers.name

        def has_grade():
            state = self.rig.watch.state(name)
            return "grade" in state["schemas"][str(state["schema_id"])]

        self._bring_about(f"ALTER TABLE {name} DROP COLUMN grade", lambda: not has_grade())
        time.sleep(rng.choice([0, 3]))
        self._bring_about(f"ALTER TABLE {name} ADD COLUMN grade int", has_grade)

    def _create(self, name, definition):
        with self.rig.noting("definition", name=name, definition=definition, is_first=True):
            size = f"--max-segment-rows={self.segment_rows}"
            self._command("index", "create", name, *self.consent, *flags_of(definition), size)
            self._await_definition(name, definition)

    @contextmanager
    def _altering(self, rng):
        """The block runs once the alter is confirmed, and the alter is served some time after."""
        part = rng.choice(["site", "site", "task", "task", "metric"])
        name, new = self.writers.name, changed(self.definition, part)
        add = {"site": "--add-filter=site", "task": "--add-text=task"}
        flag = add.get(part, f"--metric={new['metric']}") if new[part] else f"--remove={part}"
        with self.rig.noting("definition", name=name, definition=new, is_first=False):
            # One that failed may have taken effect, so the next names the whole definition.
            if not self._risk(rng, "index", "alter", name, flag):
                self._command("index", "alter", name, *flags_of(new))
            self.definition = new
            yield
            self._await_definition(self.writers.name, new)

    def _await_definition(self, name, definition):
        """Until some node serves it, for the present head or a later one."""
        self.rig.watch.state(name)
        heads = self.rig.watch.heads[name]
        first = len(heads) - 1

        def serves(node):
            try:
                status = requests.get(f"{self.rig.url(node)}/v1/tables/{name}", timeout=1).json()
            except OSError:
                return False
            is_recent = (status.get("snapshot") or {}).get("id") in heads[first:]
            return is_recent and definition_in(status["index"]) == definition

        self.insist(f"serve {name} by {definition}", lambda: any(map(serves, self.rig.nodes)))

    @contextmanager
    def _keeping(self, rng, by_engine):
        """No expiry may be running, since it could remove the snapshot."""
        tag, name = f"kept-{len(self.tags)}", self.writers.name
        with self.writers.expiry, self.rig.noting("keep", tag=tag) as noted:
            noted["asked"] = rng.choice(
                [self.rig.watch.state(name)["head"]] + [None] * (not by_engine)
            )
            yield name, tag, noted["asked"]
            noted["snapshot"] = self._refs(name).get(tag)
        self.tags.append(tag)
        self.kept.append(tag)
        if len(self.kept) > MOST_KEPT:
            self._release(self.kept.pop(rng.randrange(MOST_KEPT)))

    def _refs(self, name):
        return self.rig.watch.state(name)["refs"]

    def _risk(self, rng, *arguments):
        """Runs a command, which may be killed halfway."""
        seconds = rng.choice([rng.uniform(0.05, 0.6), 600, 600])
        return self.rig.lakepin(*arguments, kill_after_seconds=seconds)

    def _release(self, tag):
        name = self.writers.name

        def is_gone():
            if self.rig.lakepin("keep", name, tag, "--release") and not self.consent:
                self.writers.run("operator", "sql", f"ALTER TABLE {name} DROP TAG `{tag}`")
            return tag not in self._refs(name)

        with self.rig.noting("release", tag=tag):
            self.insist(f"release {tag}", is_gone)

    def _command(self, *arguments, fine=(0,)):
        self.insist(" ".join(arguments), lambda: self.rig.lakepin(*arguments, fine=fine))

    def _bring_about(self, statement, is_done):
        def attempt():
            self.writers.run("operator", "sql", statement)
            return is_done()

        self.insist(statement, attempt)


def changed(definition, part):
    opposite = {True: False, False: True, "cosine": "l2", "l2": "cosine"}
    return definition | {part: opposite[definition[part]]}


def flags_of(definition):
    return [
        "--vector=embedding",
        f"--metric={definition['metric']}",
        "--text=notes" + ",task" * definition["task"],
        f"--filter={FILTERS}" + ",site" * definition["site"],
    ]


def definition_in(index):
    return {
        "site": "site" in index["filter"],
        "task": any(it["column"] == "task" for it in index["text"]),
        "metric": index["vector"][0]["metric"],
    }
