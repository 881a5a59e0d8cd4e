"""An operator who also renames, replaces, copies and restores the table."""

import shutil
import time
from contextlib import contextmanager
from functools import partial
from random import Random

import psycopg2

from ..tables import COPY, NAMES
from .faults import killed
from .operating import Operator, changed
from .writers import NO_ANCHOR

NO_SUCH_INDEX = 3


class Upheaver(Operator):
    """Each upheaval comes straight after an alter that the indexers have had no time for."""

    def rename(self, rng):
        with self._altering(rng):
            self.keep(rng)
            self._rename()

    def swap(self, rng):
        """A copy takes the table's name, and perhaps its index, until `bind` moves that."""
        self.keep(rng)
        old, unindexed = self.writers.name, partial(self.rig.noting, "unindexed")
        with (
            self.writers.expiry,
            self._altering(rng),
            unindexed(name=NAMES[0]),
            unindexed(name=NAMES[1]),
        ):
            self._rename()
            self._register_copy(old)
            time.sleep(rng.uniform(0, 8))
            self._command("index", "bind", self.writers.name)
            self._drop_table(old)

    def drop_and_bind(self, rng):
        self.keep(rng)
        name = self.writers.name
        with self._altering(rng), self.rig.noting("unindexed", name=name):
            self._drop_index(name)
            time.sleep(rng.uniform(0, 8))
            self._command("index", "bind", name)
            self._command("index", "commits", name, "on")

    def replace(self, rng):
        self.keep(rng)
        name = self.writers.name
        spared = (
            f"SELECT * FROM {name} WHERE NOT ({NO_ANCHOR} AND frame_id % 23 = {rng.randrange(23)})"
        )
        with self._altering(rng), self.writers.expiry, self.rig.noting("undo", kind="replace"):
            self.writers.run("replace", "sql", f"REPLACE TABLE {name} USING iceberg AS {spared}")

    def copy(self, rng):
        """The copy gets rows and an index of its own, which is then purged."""
        self.keep(rng)
        with self.writers.expiry, self._altering(rng):
            with self.rig.noting("unindexed", name=COPY):
                self._register_copy(COPY)
                self.has_copy = True
                self._create(COPY, changed(self.definition, "metric"))
            self.writers.append(rng, COPY)
            time.sleep(rng.uniform(0, 5))
            with self.rig.noting("unindexed", name=COPY):
                self._drop_index(COPY, "--purge", "--unwitnessed")
                self._drop_table(COPY)
            self.has_copy = False

    def restore_catalog(self, rng):
        """It comes back from a backup, and may be empty for some seconds first."""
        self.keep(rng)
        with self.writers.expiry:
            self._in_database("DROP TABLE IF EXISTS old; CREATE TABLE old AS TABLE iceberg_tables")
            time.sleep(rng.uniform(2, 10))
            with self._altering(rng), self.rig.noting("undo", kind="restore"):
                if rng.random() < 0.5:
                    self._in_database("DELETE FROM iceberg_tables")
                    time.sleep(rng.uniform(0, 8))
                self._in_database(
                    "DELETE FROM iceberg_tables; INSERT INTO iceberg_tables TABLE old"
                )

    def restore_store(self, rng):
        """It comes back with an earlier copy of the indexes' folder, or with none."""
        folder, backup = (
            self.rig.folder / it for it in ("store/lake/tables/robots/_lakepin", "old")
        )
        with self._store_down(rng):
            shutil.copytree(folder, backup)
        self.alter(rng)
        self.keep(rng)
        with self._altering(rng), self._store_down(rng), self.rig.noting("index lost") as noted:
            shutil.rmtree(folder)
            noted["wholly"] = rng.random() < 0.5
            if noted["wholly"]:
                shutil.rmtree(backup)
            else:
                backup.rename(folder)

    def _rename(self):
        (new,) = set(NAMES) - {self.writers.name}
        statement = f"ALTER TABLE {self.writers.name} RENAME TO {new}"
        self._bring_about(statement, lambda: self.rig.watch.state(new))
        self.writers.name = new

    def _register_copy(self, name):
        """It gets rows of its own."""
        file = self.rig.watch.state(self.writers.name)["file"]
        statement = f"CALL system.register_table('{name}', '{file}')"
        self._bring_about(statement, lambda: self.rig.watch.state(name))
        self.writers.append(Random(file), name)

    def _drop_table(self, name):
        self._bring_about(f"DROP TABLE {name}", lambda: not self.rig.watch.state(name))

    def _drop_index(self, name, *flags):
        """A try that failed may have dropped it."""
        self._command("index", "drop", name, "--force", *flags, fine=(0, NO_SUCH_INDEX))

    def _in_database(self, statement):
        def attempt():
            try:
                self.rig.watch.execute(statement)
            except psycopg2.Error:
                return False
            return True

        self.insist(statement, attempt)

    @contextmanager
    def _store_down(self, rng):
        noting = self.rig.noting("fault", whom="the store", kind="killed", names=["store"])
        with self.faults.turns["store"], noting, killed(self.rig, "store", rng):
            yield
