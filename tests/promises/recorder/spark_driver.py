"""Runs in Spark's own environment. Each line of input is a call, and calls run side by side."""

import json
import os
import sys
import threading
import traceback
from concurrent.futures import ThreadPoolExecutor

from driver import Engine, start_spark
from pyspark.sql import DataFrame


class Archive(Engine):
    def expire(self, name, before_ms):
        """Deletes the files too. It takes far less time than Spark's procedure."""
        self._table(name).expireSnapshots().expireOlderThan(before_ms).commit()

    def scan(self, folder, metadata_file, snapshot):
        """Saves a snapshot's rows and their places, even if it has expired."""
        jvm = self.session._jvm
        iceberg, files = jvm.org.apache.iceberg, jvm.FolderIO()
        files.initialize({"folder": folder, "reads-attic": "true"})
        table = iceberg.BaseTable(iceberg.StaticTableOperations(metadata_file, files), snapshot)
        rows = iceberg.spark.SparkTableUtil.loadTable(
            self.session._jsparkSession, table, int(snapshot)
        )
        rows = DataFrame(rows, self.session).selectExpr("*", "_file", "_pos AS _position")
        rows.coalesce(1).write.parquet(f"{folder}/scans/{snapshot}")


def main(class_path, settings):
    # Spark prints, and only replies may reach the caller.
    replies, replying = os.fdopen(os.dup(1), "w"), threading.Lock()
    os.dup2(2, 1)
    engine = Archive(start_spark("", class_path))
    for key, value in json.loads(settings).items():
        engine.session.conf.set(key, value)

    def answer(line):
        number, method, *arguments = json.loads(line)
        try:
            engine.session._jvm.SparkSession.setActiveSession(engine.session._jsparkSession)
            reply = [number, getattr(engine, method)(*arguments), None]
        except Exception:
            reply = [number, None, traceback.format_exc(limit=0)[:1500]]
        with replying:
            print(json.dumps(reply, default=str), file=replies, flush=True)

    with ThreadPoolExecutor(8) as threads:
        for line in sys.stdin:
            threads.submit(answer, line)


if __name__ == "__main__":
    main(*sys.argv[1:])
