"""B302: with commits, a snapshot that expires as its version is published costs no later one."""

from changes.catalogs import NAME
from harness import Service, eventually
from harness.processes import LAKEPIN


def test_the_indexer_does_not_start_over_beside_a_writer_that_retains_only_the_head(own_lake):
    lake, write = own_lake, ["sandbox", "write", NAME, "--dimensions=8"]
    lake.lakepin(*write, "--location=s3://lake/robots/frames", "--rows=100")
    service = Service(lake, nodes=0, LAKEPIN_COMMIT_GAP_MS="300")
    lake.lakepin("index", "create", NAME, "--filter=frame_id", "--wait")
    lake.store("config", min_ms=30, max_ms=60)
    eager = ["--rate=100", "--commit-every=100ms", "--expire-every=300ms", "--retain=0s"]
    lake.start("writer", [LAKEPIN, *write, *eager])
    log = service.folder / "indexer-0.log"
    eventually(lambda: log.read_text().count("published snapshot") >= 15)
    assert "its snapshot expired" not in log.read_text()
