"""A bucket with one indexed table, as an archive."""

import tarfile

TABLE = "robots.frames"


def extract(lake, archive):
    with tarfile.open(archive) as stored:
        # Filters came with Python 3.11.4, and Debian 12 has 3.11.2.
        stored.extraction_filter = getattr(tarfile, "data_filter", None)
        stored.extractall(lake.objects)


def register(lake, archive):
    """Returns the table."""
    extract(lake, archive)
    lake.catalog.create_namespace("robots")
    return lake.catalog.register_table(TABLE, (lake.objects / "metadata-location").read_text())


def restore(lake, archive):
    """The same, after the choice that an operator makes before the upgrade."""
    table = register(lake, archive)
    choose_commits(lake, TABLE)
    return table.refresh()


def choose_commits(lake, name, *flags):
    """Commits go on if the lake has them."""
    choice = "on" if lake.commits else "off"
    done = lake.lakepin("index", "commits", name, choice, *flags, check=False)
    # Some archives have tables without an index of their own.
    assert done.returncode == 0 or "no index" in done.stderr or "index bind" in done.stderr, done


def save(lake, table, path, with_history=False):
    location = table.refresh().metadata_location
    (lake.objects / "metadata-location").write_text(location)
    for earlier in lake.objects.rglob("*.metadata.json"):
        if not with_history and not location.endswith(earlier.name):
            earlier.unlink()
    with tarfile.open(path, "w:gz") as archive:
        archive.add(lake.objects, arcname=".")
