"""Runs in Spark's or Sail's own environment. Each line of input calls one method of `Engine`."""

import json
import os
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from pyspark.sql import SparkSession


class Engine:
    def __init__(self, session):
        self.session = session

    def sql(self, statement):
        return [list(row) for row in self.session.sql(statement).collect()]

    def begin(self, statement):
        """Runs a statement beside the later calls."""
        self.begun = ThreadPoolExecutor().submit(self.sql, statement)

    def end(self):
        """Waits for that statement, and gives its error if it has one."""
        return str(self.begun.exception() or "")

    def load(self, view, path):
        self.session.read.parquet(path).createOrReplaceTempView(view)

    def export(self, query, path):
        self.session.sql(query).coalesce(1).write.parquet(path)

    def add_column(self, name, column, default):
        """Adds a string column with an initial default, which Spark's SQL cannot."""
        iceberg = self.session._jvm.org.apache.iceberg
        literal = iceberg.expressions.Expressions.lit(default)
        string = iceberg.types.Types.StringType.get()
        self._table(name).updateSchema().addColumn(column, string, literal).commit()

    def delete_by_equality(self, name, column, values):
        """Commits an equality delete of strings, as Flink does, to an unpartitioned table."""
        table, iceberg = self._table(name), self.session._jvm.org.apache.iceberg
        schema = table.schema().select([column])
        ids = self.session.sparkContext._gateway.new_array(self.session._jvm.int, 1)
        ids[0] = schema.findField(column).fieldId()
        writers = iceberg.data.GenericAppenderFactory(
            table.schema(), table.spec(), ids, schema, None
        )
        file = iceberg.io.OutputFileFactory.builderFor(table, 0, 0).build().newOutputFile()
        writer = writers.newEqDeleteWriter(file, iceberg.FileFormat.PARQUET, None)
        for value in values:
            record = iceberg.data.GenericRecord.create(schema)
            record.setField(column, value)
            writer.write(record)
        writer.close()
        table.newRowDelta().addDeletes(writer.toDeleteFile()).commit()

    def remove_orphans(self, name):
        """Removes orphans of any age, which Spark's SQL refuses to."""
        actions = self.session._jvm.org.apache.iceberg.spark.actions.SparkActions.get()
        actions.deleteOrphanFiles(self._table(name)).olderThan(int(time.time() * 1000)).execute()

    def _table(self, name):
        spark = self.session._jvm.org.apache.iceberg.spark
        return spark.Spark3Util.loadIcebergTable(self.session._jsparkSession, name)


def start_spark(catalog_uri, class_path):
    settings = {
        "spark.driver.extraClassPath": class_path,
        "spark.driver.extraJavaOptions": "-XX:TieredStopAtLevel=1 -XX:+UseSerialGC",
        "spark.driver.host": "127.0.0.1",
        "spark.ui.enabled": "false",
        "spark.sql.shuffle.partitions": "2",
        "spark.sql.session.timeZone": "UTC",
        "spark.sql.parquet.outputTimestampType": "TIMESTAMP_MICROS",
        "spark.sql.extensions": "org.apache.iceberg.spark.extensions.IcebergSparkSessionExtensions",
        # The vectorized reader fails on the version 2 pages that PyIceberg writes.
        "spark.sql.iceberg.vectorization.enabled": "false",
        "spark.sql.defaultCatalog": "lake",
        "spark.sql.catalog.lake": "org.apache.iceberg.spark.SparkCatalog",
        "spark.sql.catalog.lake.type": "rest",
        "spark.sql.catalog.lake.uri": catalog_uri,
        "spark.sql.catalog.lake.cache-enabled": "false",
        "spark.sql.catalog.lake.io-impl": "org.apache.iceberg.hadoop.HadoopFileIO",
    }
    return SparkSession.builder.master("local[2]").config(map=settings).getOrCreate()


def start_sail(catalog_uri):
    from pysail.spark import SparkConnectServer

    os.environ["SAIL_CATALOG__LIST"] = (
        f'[{{type="iceberg-rest", name="lake", uri="{catalog_uri}"}}]'
    )
    os.environ["SAIL_CATALOG__DEFAULT_CATALOG"] = "lake"
    global server
    server = SparkConnectServer("127.0.0.1")
    server.start()
    return SparkSession.builder.remote(f"sc://127.0.0.1:{server.listening_address[1]}").create()


def main(kind, *arguments):
    # The engines print, and only replies may reach the caller.
    replies = os.fdopen(os.dup(1), "w")
    os.dup2(2, 1)
    engine = Engine({"spark": start_spark, "sail": start_sail}[kind](*arguments))
    for line in sys.stdin:
        method, *arguments = json.loads(line)
        try:
            reply = {"result": getattr(engine, method)(*arguments)}
        except Exception:
            reply = {"error": traceback.format_exc()[:4000]}
        print(json.dumps(reply, default=str), file=replies, flush=True)


if __name__ == "__main__":
    main(*sys.argv[1:])
