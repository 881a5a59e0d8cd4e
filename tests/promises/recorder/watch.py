"""Records every state that the catalog has had, from a trigger in its database."""

import threading
import time
from collections import defaultdict
from contextlib import closing, suppress

import orjson
import psycopg2

TRIGGER = """
CREATE ROLE lakepin LOGIN;
GRANT SELECT, UPDATE ON iceberg_tables TO lakepin;
CREATE TABLE changes (number serial PRIMARY KEY, who text, old_name text, name text, file text);
CREATE FUNCTION note() RETURNS trigger LANGUAGE plpgsql SECURITY DEFINER AS $$ BEGIN
    -- The lock makes the numbers rise in the order of the commits.
    PERFORM pg_advisory_xact_lock(0);
    INSERT INTO changes VALUES (DEFAULT, session_user, 'robots.' || OLD.table_name,
        'robots.' || NEW.table_name, NEW.metadata_location);
    RETURN NULL;
END $$;
CREATE CONSTRAINT TRIGGER note AFTER INSERT OR UPDATE OR DELETE ON iceberg_tables
    INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION note();
"""


class Watch:
    """`states` has each table's present state, and `heads` every snapshot that it has had as one.

    A change is recorded with two times between which it became visible: the start of the last poll
    that did not show it, and the end of the first that did.
    """

    def __init__(self, folder, port, note):
        self.folder, self.note, self.is_over = folder, note, threading.Event()
        self.address = {"host": "127.0.0.1", "port": port, "user": "lake", "dbname": "postgres"}
        self.states, self.heads = {}, defaultdict(list)
        self.last_change, self.polled_at = 0, time.monotonic()

    def __enter__(self):
        self.execute(TRIGGER)
        threading.Thread(target=self._follow, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.is_over.set()

    def execute(self, statement):
        with closing(psycopg2.connect(**self.address)) as database, database:
            database.cursor().execute(statement)

    def state(self, name):
        """As of now or later. It is None if there is no such table."""
        asked_at = time.monotonic()
        while self.polled_at < asked_at and not self.is_over.wait(0.01):
            pass
        return self.states.get(name)

    def _follow(self):
        while not self.is_over.wait(0.1):
            with suppress(psycopg2.Error), closing(psycopg2.connect(**self.address)) as database:
                database.autocommit = True
                while not self.is_over.wait(0.02):
                    self._poll(database.cursor())

    def _poll(self, cursor):
        start = time.monotonic()
        cursor.execute(f"SELECT * FROM changes WHERE number > {self.last_change} ORDER BY number")
        changes, span = cursor.fetchall(), {"start": self.polled_at, "end": time.monotonic()}
        for number, who, old_name, name, file in changes:
            state = file and self._read(file)
            self.note("catalog", who=who, old_name=old_name, name=name, state=state, **span)
            if old_name != name:
                self.states.pop(old_name, None)
            if state:
                self.states[name] = state
                if state["head"] not in self.heads[name][-1:]:
                    self.heads[name].append(state["head"])
            self.last_change = number
        self.polled_at = start

    def _read(self, file):
        metadata = orjson.loads((self.folder / "store" / file.removeprefix("s3://")).read_bytes())
        snapshots = {
            str(it["snapshot-id"]): {
                "parent": str(it.get("parent-snapshot-id", "")),
                "sequence_number": it["sequence-number"],
                "schema_id": it["schema-id"],
            }
            for it in metadata["snapshots"]
        }
        return {
            "file": file,
            "head": str(metadata["current-snapshot-id"]),
            "schema_id": metadata["current-schema-id"],
            "schemas": {
                str(it["schema-id"]): {field["name"]: field["id"] for field in it["fields"]}
                for it in metadata["schemas"]
            },
            "snapshots": snapshots,
            "refs": {name: str(it["snapshot-id"]) for name, it in metadata["refs"].items()},
            "log": [
                [it["timestamp-ms"], str(it["snapshot-id"])] for it in metadata["snapshot-log"]
            ],
            "properties": {
                key: value
                for key, value in metadata["properties"].items()
                if not key.startswith("lakepin.")
            },
        }
