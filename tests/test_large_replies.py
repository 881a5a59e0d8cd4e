"""The replies of many nodes stay within their coordinator's documented memory."""

import pyarrow as pa
import pytest
from harness import Lake, Refused, Service

NODES, ROWS, TAGS = 8, 2000, 50
TEXT = "Arm calibration. " * 941
COUNT = {"group_by": ["tags"], "aggregates": {"it": "count(DISTINCT config)"}, "limit": 0}


def test_h620_a_count_whose_replies_can_never_fit_is_refused_for_good(tmp_path):
    """Each tag's group has every text. Each node can hold its part of those 1.6 GB."""
    with Lake(tmp_path) as lake:
        service, ids = Service(lake, nodes=NODES, memory="64MiB"), range(ROWS)
        rows = {
            "id": ids,
            "config": [f"{it:09}{TEXT}" for it in ids],
            "tags": [[*range(TAGS)]] * ROWS,
        }
        table = lake.create_table("robots.frames", pa.table(rows))
        service.index(table, "--filter=id,config,tags", "--max-segment-rows=20")
        with pytest.raises(Refused, match="413 too_large: .* for results from other nodes"):
            service.search(table, **COUNT)
        groups = service.search(table, filter="id % 20 = 0", **COUNT)["aggregates"]
        assert [group["values"]["it"] for group in groups] == [ROWS // 20] * TAGS
