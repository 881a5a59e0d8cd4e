"""PostgreSQL behind PgBouncer in transaction mode."""

from pathlib import Path

from harness import FRAME_INDEX, Lake, Service, frames
from harness.outside import pgbouncer, postgres, program

# With `--protocol=extended` it is the unnamed statement, as that of Java's `dropTable` is.
DROP = "DELETE FROM iceberg_tables WHERE catalog_name=:c AND table_namespace=:n AND table_name=:t;"


def test_no_statement_of_ours_meets_that_of_another_client(tmp_path):
    pgbench = program("pgbench", *Path("/usr/lib/postgresql").glob("*/bin"))
    with (
        postgres() as uri,
        pgbouncer(uri) as pooled,
        Lake(tmp_path, catalog_uri=uri, commits=True) as lake,
    ):
        table = lake.create_table("robots.frames", frames(0, 300))
        # PgBouncer forgets the unnamed statement between clients whose settings differ.
        lake.environment["LAKEPIN_CATALOG"] = alike = f"{pooled}?application_name=lake"
        (tmp_path / "drop.sql").write_text(DROP)
        flags = ["-n", "--protocol=extended", "--time=600", "--client=2", "--rate=2000"]
        flags += [f"--file={tmp_path}/drop.sql", "-Dc=default", "-Dn=robots", "-Dt=scratch"]
        rival = lake.start("rival", [pgbench, *flags, alike], PGTZ="UTC")
        service = Service(lake, nodes=1)
        service.index(table, *FRAME_INDEX)
        for number in range(5):
            table.refresh().overwrite(frames(number * 100, 100))
            service.catch_up(table)
            lake.lakepin("keep", "robots.frames", f"set{number}")
        assert "set4" in table.refresh().refs() and rival.poll() is None
        assert not any("statement" in log.read_text() for log in service.folder.glob("*.log"))
