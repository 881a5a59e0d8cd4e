"""An engine's tag that can be searched."""


def kept_tag(lake, table, name, snapshot_id=None, *flags):
    """Sets the tag on a snapshot, by default the head, and keeps it. The table ends with the plain
    tag of an engine, whether or not lakepin may commit, so only the note says what it means."""
    snapshot_id = snapshot_id or table.refresh().metadata.current_snapshot_id
    table.refresh().manage_snapshots().create_tag(snapshot_id, name).commit()
    lake.lakepin("keep", ".".join(table.name()), name, *flags)
    if table.refresh().refs()[name].max_ref_age_ms:
        table.manage_snapshots().create_tag(snapshot_id, name).commit()
