"""One Spark, which several threads call at once."""

import json
import subprocess
import threading
from concurrent.futures import Future
from itertools import count
from pathlib import Path

import engines


class SparkError(Exception):
    pass


class Spark:
    """`catalog` has the catalog's properties."""

    def __init__(self, processes, class_path, catalog):
        settings = {
            # Both cost more than they save on small tables.
            "spark.sql.codegen.wholeStage": "false",
            "spark.sql.adaptive.enabled": "false",
        }
        settings |= {f"spark.sql.catalog.lake.{key}": value for key, value in catalog.items()}
        variables = {
            "JAVA_HOME": str(engines.JAVA_HOME),
            "SPARK_LOCAL_IP": "127.0.0.1",
            "SPARK_LOCAL_DIRS": str(processes.folder / "spark"),
            "SPARK_DRIVER_MEMORY": "2g",
            # The default fills within minutes, and Java then stops compiling.
            "JAVA_TOOL_OPTIONS": "-XX:ReservedCodeCacheSize=512m",
            "PYTHONPATH": str(engines.HERE),
        }
        (python,) = engines.installed("spark/bin/python")
        self.child = subprocess.Popen(
            [python, Path(__file__).with_name("spark_driver.py"), class_path, json.dumps(settings)],
            cwd=processes.folder,
            env=processes.environment | variables,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=processes.enter_context((processes.folder / "spark.log").open("w")),
            text=True,
        )
        processes.callback(self.child.wait)
        processes.callback(self.child.kill)
        self.numbers, self.waiting, self.sending = count(), {}, threading.Lock()
        threading.Thread(target=self._take_replies, daemon=True).start()

    def call(self, *call):
        with self.sending:
            number = next(self.numbers)
            reply = self.waiting[number] = Future()
            print(json.dumps([number, *call]), file=self.child.stdin, flush=True)
        return reply.result(timeout=600)

    def sql(self, statement):
        return self.call("sql", statement)

    def _take_replies(self):
        for line in self.child.stdout:
            number, result, error = json.loads(line)
            if error:
                self.waiting.pop(number).set_exception(SparkError(error))
            else:
                self.waiting.pop(number).set_result(result)
