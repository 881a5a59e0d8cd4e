"""Programs and data from outside the project. A test that misses one is skipped."""

import os
import pwd
import shutil
import socket
import subprocess
import tempfile
from contextlib import contextmanager
from pathlib import Path

import pytest
import requests

from .lake import ACCESS_KEY, REGION, SECRET_KEY
from .processes import REPOSITORY, Processes, eventually, free_ports

CACHE = REPOSITORY / ".cache"
SKIPS_FAIL = bool(os.environ.get("LAKEPIN_TEST_NO_SKIPS"))


def program(name, *more_folders):
    folders = [os.environ["PATH"], CACHE / "tools" / "bin", *more_folders]
    found = shutil.which(name, path=os.pathsep.join(map(str, folders)))
    return found or pytest.skip(f"{name} is not installed")


def outside_data(name):
    folder = os.environ.get("LAKEPIN_TEST_DATA") or pytest.skip("LAKEPIN_TEST_DATA is not set")
    return Path(folder, name).resolve(strict=True)


@contextmanager
def minio():
    """The endpoint of a MinIO server that has a bucket `lake`."""
    command, address = program("minio"), f"127.0.0.1:{free_ports()}"
    settings = {
        "MINIO_ROOT_USER": ACCESS_KEY,
        "MINIO_ROOT_PASSWORD": SECRET_KEY,
        "MINIO_SITE_REGION": REGION,
        "MINIO_BROWSER": "off",
        "MINIO_UPDATE": "off",
    }
    with tempfile.TemporaryDirectory() as folder, Processes(folder, settings) as server:
        Path(folder, "objects", "lake").mkdir(parents=True)
        flags = [f"--address={address}", f"{folder}/objects"]
        server.start("minio", [command, "server", *flags], HOME=folder)
        eventually(lambda: requests.get(f"http://{address}/minio/health/cluster"))
        yield f"http://{address}"


@contextmanager
def postgres():
    """The URI of an empty PostgreSQL database, as SQLAlchemy spells it."""
    debian_folders = sorted(Path("/usr/lib/postgresql").glob("*/bin"))
    programs, port = Path(program("initdb", *debian_folders)).resolve().parent, free_ports()
    with tempfile.TemporaryDirectory() as folder:
        options = {"cwd": folder, "stdout": subprocess.DEVNULL, "check": True}
        # PostgreSQL refuses to run as root.
        if os.geteuid() == 0:
            options["user"] = pwd.getpwnam("nobody").pw_uid
            shutil.chown(folder, options["user"])

        def control(*arguments):
            subprocess.run([programs / "pg_ctl", "--pgdata=data", *arguments], **options)

        control("init", "--options=--username=lake --auth=trust --no-sync --no-locale -E UTF8")
        settings = f"-h 127.0.0.1 -p {port} -k {folder} -c fsync=off"
        control("start", "--log=log", f"--options={settings}")
        try:
            yield f"postgresql+psycopg2://lake@127.0.0.1:{port}/postgres"
        finally:
            control("stop", "--mode=immediate")


@contextmanager
def pgbouncer(uri):
    """The database at `uri` through PgBouncer, with one connection for all transactions."""
    command, port = [program("pgbouncer", "/usr/sbin")], free_ports()
    server = uri.rpartition(":")[2].partition("/")[0]
    with tempfile.TemporaryDirectory() as folder, Processes(folder, {}) as processes:
        os.chmod(folder, 0o755)
        Path(folder, "pgbouncer.ini").write_text(
            f"[databases]\npostgres = host=127.0.0.1 port={server} user=lake\n[pgbouncer]\n"
            f"listen_addr = 127.0.0.1\nlisten_port = {port}\nunix_socket_dir =\nauth_type = any\n"
            "pool_mode = transaction\ndefault_pool_size = 1\n"
        )
        user = ["--user=nobody"] if os.geteuid() == 0 else []
        processes.start("pgbouncer", [*command, *user, f"{folder}/pgbouncer.ini"])
        eventually(lambda: socket.create_connection(("127.0.0.1", port)).close() or True)
        yield f"postgresql://lake@127.0.0.1:{port}/postgres"
