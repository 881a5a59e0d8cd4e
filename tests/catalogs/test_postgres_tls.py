"""PostgreSQL is reached over TLS, also with X.509 version 1, and verified as `sslmode` asks."""

import os
import ssl
import subprocess
import uuid
from pathlib import Path

import psycopg2
import pytest
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import padding
from harness import FRAME_INDEX, Lake, Service, eventually, frames
from harness.outside import postgres, program

NAME = "robots.frames"


def openssl(folder, words):
    command = [program("openssl"), *words.split()]
    subprocess.run(command, cwd=folder, check=True, capture_output=True)


def sequence(content):
    return b"\x30\x82" + len(content).to_bytes(2) + content


def issue(folder, name, common_name, by="root", days=9):
    """OpenSSL makes version 3 from its release 3.2 on, so this cuts the later fields off."""
    request = f"-subj /CN={common_name} -keyout {name}.key -out {name}.csr"
    openssl(folder, f"req -new -nodes {request}")
    signer = f"-key {name}.key" if by == name else f"-CA {by}.crt -CAkey {by}.key"
    openssl(folder, f"x509 -req -in {name}.csr {signer} -days {days} -out {name}.crt")
    made = x509.load_pem_x509_certificate((folder / f"{name}.crt").read_bytes())
    fields = made.tbs_certificate_bytes[4:].removeprefix(bytes([0xA0, 3, 2, 1, 2]))
    key = made.public_key().public_bytes(
        serialization.Encoding.DER, serialization.PublicFormat.SubjectPublicKeyInfo
    )
    signed = sequence(fields[: fields.index(key) + len(key)])
    signer = serialization.load_pem_private_key((folder / f"{by}.key").read_bytes(), None)
    signature = signer.sign(signed, padding.PKCS1v15(), hashes.SHA256())
    between = made.public_bytes(serialization.Encoding.DER)[
        4 + len(made.tbs_certificate_bytes) : -len(signature)
    ]
    der = sequence(signed + between + signature)
    assert x509.load_der_x509_certificate(der).version == x509.Version.v1
    (folder / f"{name}.crt").write_text(ssl.DER_cert_to_PEM_cert(der))


def issue_version_3(folder, name, common_name="localhost", by="root"):
    words = f"-subj /CN={common_name} -addext subjectAltName=DNS:localhost"
    words += f" -addext basicConstraints=CA:FALSE -CA {by}.crt -CAkey {by}.key"
    openssl(folder, f"req -x509 -nodes {words} -keyout {name}.key -out {name}.crt")


def is_refused_by_libpq(uri):
    try:
        psycopg2.connect(uri).close()
    except psycopg2.OperationalError as error:
        assert "certificate verify failed" in str(error)
        return True
    return False


class Database:
    def __init__(self, lake, sql, folder):
        self.lake, self.sql, self.folder = lake, sql, folder
        self.data = Path(sql.exec_driver_sql("SHOW data_directory").scalar())

    def serve(self, name, **settings):
        settings = {"ssl": "on", "ssl_max_protocol_version": "", "ssl_ca_file": ""} | settings
        for part, suffix in [("cert", "crt"), ("key", "key")]:
            settings[f"ssl_{part}_file"] = self.copy(f"{name}.{suffix}")
        for setting, value in settings.items():
            self.sql.exec_driver_sql(f"ALTER SYSTEM SET {setting} = '{value}'")
        self.sql.exec_driver_sql("SELECT pg_reload_conf()")
        show = self.sql.exec_driver_sql
        eventually(lambda: all(show(f"SHOW {it}").scalar() == settings[it] for it in settings))

    def copy(self, file):
        (copy := self.data / file).write_bytes((self.folder / file).read_bytes())
        copy.chmod(0o600)
        os.chown(copy, self.data.stat().st_uid, -1)
        return file

    def uri(self, mode, host="localhost", user="lake", **files):
        query = "".join(f"&ssl{key}={self.folder / file}" for key, file in files.items())
        port = self.lake.catalog.engine.url.port
        query = f"hostaddr=127.0.0.1&sslmode={mode}{query}"
        return f"postgresql://{user}@{host}:{port}/postgres?{query}"

    def refusal(self, *words, **settings):
        """Empty if the catalog is reached."""
        uri = self.uri(*words, **settings)
        name = f"{NAME}{len(self.lake.catalog.list_tables('robots'))}"
        self.lake.create_table(name, frames(0, 10))
        create = ["index", "create", name, *FRAME_INDEX, f"--catalog={uri}"]
        done = self.lake.lakepin(*create, check=False)
        return done.stderr if done.returncode else ""


@pytest.fixture(scope="module")
def database(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tls")
    # The second has the first's name, and another key.
    for name in "root", "forged":
        openssl(folder, f"req -x509 -nodes -subj /CN=root -keyout {name}.key -out {name}.crt")
    issue(folder, "signed", "localhost")
    issue_version_3(folder, "later")
    with (
        postgres() as uri,
        Lake(folder, catalog_uri=uri, commits=True) as lake,
        lake.catalog.engine.connect().execution_options(isolation_level="AUTOCOMMIT") as sql,
    ):
        lake.create_table(NAME, frames(0, 10))
        database = Database(lake, sql, folder)
        rules = database.data / "pg_hba.conf"
        rules.write_text("hostssl all holder all cert\n" + rules.read_text())
        sql.exec_driver_sql("CREATE ROLE holder SUPERUSER LOGIN")
        yield database


@pytest.mark.parametrize("newest", ["TLSv1.2", "TLSv1.3"])
def test_postgres_is_reached_over_tls_with_a_certificate_of_version_1(database, newest):
    issue(database.folder, "own", "localhost", by="own")
    database.serve("own", ssl_max_protocol_version=newest)
    assert database.refusal("prefer") == database.refusal("require") == ""
    assert database.refusal("verify-full", rootcert="own.crt") == ""
    assert "authority" in database.refusal("verify-ca", rootcert="root.crt")


def test_such_a_certificate_is_verified_as_the_mode_asks(database):
    database.serve("signed")
    assert database.refusal("verify-full", rootcert="root.crt") == ""
    assert database.refusal("verify-ca", "127.0.0.1", rootcert="root.crt") == ""
    assert "common name" in database.refusal("verify-full", "127.0.0.1", rootcert="root.crt")
    for mode in "verify-ca", "verify-full":
        assert "authority" in database.refusal(mode, rootcert="forged.crt")
        assert "authority" in database.refusal(mode)
    issue(database.folder, "expired", "localhost", days=0)
    database.serve("expired")
    eventually(lambda: "expired" in database.refusal("verify-ca", rootcert="root.crt"))


def test_a_clients_certificate_may_be_of_version_1(database):
    issue(database.folder, "client", "holder")
    database.serve("later", ssl_ca_file=database.copy("root.crt"))
    own = {"user": "holder", "cert": "client.crt", "key": "client.key"}
    assert "certificate" in database.refusal("require", user="holder")
    assert database.refusal("verify-full", rootcert="root.crt", **own) == ""
    assert database.refusal("verify-ca", "127.0.0.1", rootcert="root.crt", **own) == ""
    assert "name" in database.refusal("verify-full", "127.0.0.1", rootcert="root.crt", **own)
    assert "certificate" in database.refusal("verify-ca", rootcert="forged.crt", **own)


def test_the_systems_authorities_vouch_only_for_a_name(database, monkeypatch):
    database.serve("later")
    monkeypatch.setitem(database.lake.environment, "SSL_CERT_FILE", database.folder / "root.crt")
    assert database.refusal("verify-ca", "127.0.0.1", rootcert="root.crt") == ""
    assert "certificate" in database.refusal("verify-ca", "127.0.0.1", rootcert="forged.crt")
    for mode in "require", "verify-full":
        assert is_refused_by_libpq(database.uri(mode, rootcert="forged.crt"))
        assert "certificate" in database.refusal(mode, rootcert="forged.crt")
        assert database.refusal(mode, rootcert="root.crt") == ""
    for mode in "prefer", "verify-full":
        assert database.refusal(f"{mode}&sslrootcert=system") == ""
        assert "name" in database.refusal(f"{mode}&sslrootcert=system", "127.0.0.1")


def test_the_authorities_in_the_home_folder_count_as_in_libpq(database, monkeypatch, tmp_path):
    database.serve("later")
    monkeypatch.setitem(database.lake.environment, "HOME", tmp_path)
    (usual := tmp_path / ".postgresql").mkdir()
    for name, is_refused in ("forged", True), ("root", False):
        (usual / "root.crt").write_bytes((database.folder / f"{name}.crt").read_bytes())
        for mode in "require", "verify-full":
            assert ("certificate" in database.refusal(mode)) == is_refused
    assert "revoked" in database.refusal("verify-full", crl="root.crl")


def test_an_empty_file_of_authorities_trusts_nobody(database, monkeypatch):
    database.serve("later")
    monkeypatch.setitem(database.lake.environment, "SSL_CERT_FILE", database.folder / "root.crt")
    (database.folder / "empty.crt").touch()
    assert "sslrootcert" in database.refusal("verify-ca", "127.0.0.1", rootcert="empty.crt")


@pytest.mark.parametrize("issuing", [issue, issue_version_3])
def test_a_leaf_among_the_authorities_vouches_for_nobody(database, issuing):
    folder, name = database.folder, f"by-leaf-{issuing.__name__}"
    issue_version_3(folder, "leaf", "leaf")
    issuing(folder, name, "localhost", by="leaf")
    both = (folder / "root.crt").read_text() + (folder / "leaf.crt").read_text()
    (folder / "both.crt").write_text(both)
    database.serve(name)
    for mode in "verify-ca", "verify-full":
        assert is_refused_by_libpq(database.uri(mode, rootcert="both.crt"))
        assert "certificate" in database.refusal(mode, rootcert="both.crt")


def test_a_self_signed_leaf_vouches_only_for_itself(database):
    words = "-subj /CN=pinned -addext subjectAltName=DNS:localhost"
    words += " -addext basicConstraints=CA:FALSE -keyout pinned.key -out pinned.crt"
    openssl(database.folder, f"req -x509 -nodes {words}")
    issue_version_3(database.folder, "by-pinned", by="pinned")
    for name, is_refused in ("pinned", False), ("by-pinned", True):
        database.serve(name)
        for mode in "verify-ca", "verify-full":
            assert is_refused_by_libpq(database.uri(mode, rootcert="pinned.crt")) == is_refused
            refusal = database.refusal(mode, rootcert="pinned.crt")
            assert "certificate" in refusal if is_refused else refusal == ""


@pytest.mark.parametrize("names", ["", " -addext subjectAltName=DNS:localhost"])
def test_a_servers_own_certificate_can_be_pinned_although_it_is_an_authority(database, names):
    own = f"both-roles-{len(names)}"
    words = f"-subj /CN=localhost{names} -addext basicConstraints=CA:TRUE"
    openssl(database.folder, f"req -x509 -nodes {words} -keyout {own}.key -out {own}.crt")
    database.serve(own)
    assert not is_refused_by_libpq(database.uri("verify-full", rootcert=f"{own}.crt"))
    assert database.refusal("verify-full", rootcert=f"{own}.crt") == ""
    assert database.refusal("require", "127.0.0.1", rootcert=f"{own}.crt") == ""
    assert "name" in database.refusal("verify-full", "127.0.0.1", rootcert=f"{own}.crt")


@pytest.mark.parametrize("half", [{"cert": "later.crt"}, {"key": "later.key"}])
def test_a_clients_certificate_or_key_alone_is_refused(database, half):
    database.serve("later")
    for mode in "require", "verify-ca", "verify-full":
        assert "must be given together" in database.refusal(mode, rootcert="root.crt", **half)


def test_the_reason_for_refusing_a_clients_certificate_is_shown(database):
    issue(database.folder, "old", "holder", days=0)
    database.serve("later", ssl_ca_file=database.copy("root.crt"))
    own = {"user": "holder", "cert": "old.crt", "key": "old.key", "rootcert": "root.crt"}
    eventually(lambda: "CertificateExpired" in database.refusal("verify-ca", **own))


@pytest.mark.parametrize("mode", ["verify-ca", "verify-full"])
def test_renewed_certificates_are_read_without_a_restart(database, tmp_path, mode):
    folder = database.folder

    def move_to(authority):
        issue_version_3(folder, f"of-{authority}", by=authority)
        issue_version_3(folder, "renewed", "holder", by=authority)
        (folder / "trusted.crt").write_text((folder / f"{authority}.crt").read_text())
        database.serve(f"of-{authority}", ssl_ca_file=database.copy(f"{authority}.crt"))

    move_to("root")
    own = {"user": "holder", "cert": "renewed.crt", "key": "renewed.key", "rootcert": "trusted.crt"}
    with Lake(tmp_path, catalog_uri=str(database.lake.catalog.engine.url), commits=True) as lake:
        lake.environment["LAKEPIN_CATALOG"] = database.uri(mode, **own)
        table = lake.create_table(f"robots.{mode.replace('-', '_')}", frames(0, 10))
        service = Service(lake, nodes=1)
        service.index(table, *FRAME_INDEX)
        move_to("forged")
        database.sql.exec_driver_sql(
            "SELECT pg_terminate_backend(pid, 5000) FROM pg_stat_activity WHERE usename = 'holder'"
        )
        table.refresh().append(frames(10, 10))
        service.catch_up(table)
        assert service.search(table, count=True, limit=0)["count"] == 20


def test_a_servers_certificate_that_an_authority_signed_may_be_an_authority(database):
    words = "-subj /CN=localhost -addext subjectAltName=DNS:localhost -CA root.crt -CAkey root.key"
    words += " -addext basicConstraints=CA:TRUE -keyout deputy.key -out deputy.crt"
    openssl(database.folder, f"req -x509 -nodes {words}")
    database.serve("deputy")
    for mode in "require", "verify-full":
        assert not is_refused_by_libpq(database.uri(mode, rootcert="root.crt"))
        assert database.refusal(mode, rootcert="root.crt") == ""
        assert "certificate" in database.refusal(mode, rootcert="forged.crt")
    assert "name" in database.refusal("verify-full", "127.0.0.1", rootcert="root.crt")


@pytest.mark.parametrize("signer", ["", " -CA root.crt -CAkey root.key"])
@pytest.mark.parametrize("purposes", ["clientAuth", "clientAuth,serverAuth"])
def test_a_certificate_that_is_only_for_clients_proves_no_server(database, signer, purposes):
    own = f"purposes-{len(signer)}-{len(purposes)}"
    words = f"-subj /CN=localhost -addext subjectAltName=DNS:localhost{signer}"
    words += f" -addext extendedKeyUsage={purposes} -addext basicConstraints=CA:TRUE"
    openssl(database.folder, f"req -x509 -nodes {words} -keyout {own}.key -out {own}.crt")
    database.serve(own)
    trusted, is_refused = "root.crt" if signer else f"{own}.crt", purposes == "clientAuth"
    for mode in "require", "verify-full":
        assert is_refused_by_libpq(database.uri(mode, rootcert=trusted)) == is_refused
        refusal = database.refusal(mode, rootcert=trusted)
        assert "certificate" in refusal if is_refused else refusal == ""


@pytest.mark.parametrize(
    ("constraints", "is_refused"),
    [
        (["CA:TRUE"], False),
        (["CA:TRUE,pathlen:1", "CA:TRUE,pathlen:0"], False),
        (["CA:TRUE,pathlen:0", "CA:TRUE"], True),
        (["CA:FALSE"], True),
        (["CA:FALSE", "CA:TRUE"], True),
        (["CA:TRUE -addext extendedKeyUsage=clientAuth"], True),
        (["CA:TRUE -addext keyUsage=digitalSignature"], True),
        (["CA:TRUE -addext 1.2.3.4=critical,ASN1:NULL"], True),
    ],
)
def test_a_certificate_of_version_1_may_lie_below_intermediate_authorities(
    database, constraints, is_refused
):
    folder, above, chain = database.folder, "root", ""
    for depth, constraint in enumerate(constraints):
        words = f"-addext basicConstraints={constraint} -CA {above}.crt -CAkey {above}.key"
        above = f"middle{depth}"
        words += f" -subj /CN={above} -keyout {above}.key -out {above}.crt"
        openssl(folder, f"req -x509 -nodes {words}")
        chain = (folder / f"{above}.crt").read_text() + chain
    issue(folder, "below", "localhost", by=above)
    (folder / "below.crt").write_text((folder / "below.crt").read_text() + chain)
    database.serve("below")
    assert is_refused_by_libpq(database.uri("require", rootcert="root.crt")) == is_refused
    refusal = database.refusal("require", rootcert="root.crt")
    assert "certificate" in refusal if is_refused else refusal == ""


@pytest.mark.parametrize("fault", ["has expired", "allows no intermediate", None])
def test_a_root_must_itself_be_fit_for_the_chain(database, fault):
    """S44."""
    folder, most = database.folder, int(fault != "allows no intermediate")
    (folder / "top.cnf").write_text(f"basicConstraints=CA:TRUE,pathlen:{most}")
    openssl(folder, "req -new -nodes -subj /CN=top -keyout top.key -out top.csr")
    days = -1 if fault == "has expired" else 9
    openssl(
        folder, f"x509 -req -in top.csr -key top.key -extfile top.cnf -days {days} -out top.crt"
    )
    words = "-subj /CN=middle -addext basicConstraints=CA:TRUE -CA top.crt -CAkey top.key"
    openssl(folder, f"req -x509 -nodes {words} -keyout middle.key -out middle.crt")
    issue_version_3(folder, "below", by="middle")
    chain = (folder / "below.crt").read_text() + (folder / "middle.crt").read_text()
    (folder / "below.crt").write_text(chain)
    database.serve("below")
    assert is_refused_by_libpq(database.uri("require", rootcert="top.crt")) == bool(fault)
    refusal = database.refusal("require", rootcert="top.crt")
    assert "certificate" in refusal if fault else refusal == ""


@pytest.mark.parametrize(
    ("most", "sent", "is_refused"),
    [(0, ["apex", "inner"], True), (1, ["inner", "root"], False), (1, ["apex", "inner"], False)],
)
def test_only_the_certificates_on_the_path_count_against_a_roots_limit(
    database, most, sent, is_refused
):
    """S44. A server may send them in any order, and others beside them."""
    folder = database.folder
    for name, more in ("apex", f",pathlen:{most}"), ("inner", " -CA apex.crt -CAkey apex.key"):
        words = f"-subj /CN={name} -addext basicConstraints=CA:TRUE{more}"
        openssl(folder, f"req -x509 -nodes {words} -keyout {name}.key -out {name}.crt")
    own = "-".join(["before", *sent, str(most)])
    issue_version_3(folder, own, by="inner")
    chain = "".join((folder / f"{name}.crt").read_text() for name in [own, *sent])
    (folder / f"{own}.crt").write_text(chain)
    database.serve(own)
    assert is_refused_by_libpq(database.uri("verify-full", rootcert="apex.crt")) == is_refused
    refusal = database.refusal("verify-full", rootcert="apex.crt")
    assert "certificate" in refusal if is_refused else refusal == ""


UNSIGNING, CA = "keyUsage=digitalSignature", "basicConstraints=critical,CA:TRUE"


@pytest.mark.parametrize(
    ("root", "days", "middle", "trusted", "is_refused"),
    [
        (CA, 9, CA, "head mid", False),
        (CA, 9, CA, "mid head", False),
        (CA, 9, CA, "mid", True),
        (CA, -1, CA, "head mid", True),
        (f"{CA},pathlen:0", 9, CA, "head mid", True),
        (f"{CA} {UNSIGNING}", 9, CA, "head", True),
        (CA, 9, f"{CA} {UNSIGNING}", "head", True),
        (CA, 9, f"{CA} {UNSIGNING}", "head mid", True),
        (f"{CA} extendedKeyUsage=clientAuth", 9, CA, "head", True),
        (f"{CA} 1.2.3.4=critical,ASN1:NULL", 9, CA, "head", True),
        (f"{CA} certificatePolicies=critical,1.2.3.4", 9, CA, "head", False),
        (f"{CA} nameConstraints=critical,permitted;DNS:localhost", 9, CA, "head mid", False),
        (f"{CA} nameConstraints=critical,permitted;DNS:other", 9, CA, "head mid", True),
    ],
)
def test_only_a_fit_root_ends_a_chain(database, root, days, middle, trusted, is_refused):
    """S45. The server sends the intermediate unless the file has it beside its root."""
    folder = database.folder
    for name, extensions, signer in [
        ("head", root, f"-key head.key -days {days}"),
        ("mid", middle, "-CA head.crt -CAkey head.key"),
    ]:
        (folder / f"{name}.cnf").write_text(extensions.replace(" ", "\n"))
        openssl(folder, f"req -new -nodes -subj /CN={name} -keyout {name}.key -out {name}.csr")
        openssl(folder, f"x509 -req -in {name}.csr {signer} -extfile {name}.cnf -out {name}.crt")

    def joined(*names):
        return "".join((folder / f"{name}.crt").read_text() for name in names)

    (folder / "bundle.crt").write_text(joined(*trusted.split()))
    for issuing in [issue_version_3] if "nameConstraints" in root else [issue_version_3, issue]:
        issuing(folder, own := uuid.uuid4().hex, "localhost", by="mid")
        (folder / f"{own}.crt").write_text(joined(own) if " " in trusted else joined(own, "mid"))
        database.serve(own)
        assert is_refused_by_libpq(database.uri("verify-full", rootcert="bundle.crt")) == is_refused
        refusal = database.refusal("verify-full", rootcert="bundle.crt")
        assert "certificate" in refusal if is_refused else refusal == ""


@pytest.mark.parametrize(
    ("curve", "digest", "middle"),
    [
        ("P-521", "sha256", CA),
        ("P-521", "sha512", CA),
        ("P-384", "sha512", CA),
        ("P-256", "sha512", CA),
        ("P-256", "sha256", f"{CA}\ncertificatePolicies=critical,1.2.3.4"),
    ],
)
def test_an_intermediate_beside_its_root_may_use_what_only_libpq_knows(
    database, curve, digest, middle
):
    """H166."""
    folder = database.folder
    key = f"-newkey ec -pkeyopt ec_paramgen_curve:{curve} -nodes -keyout top.key"
    openssl(folder, f"req -x509 {key} -subj /CN=top -out top.crt")
    (folder / "sub.cnf").write_text(middle)
    openssl(folder, "req -new -nodes -subj /CN=sub -keyout sub.key -out sub.csr")
    signer = f"-CA top.crt -CAkey top.key -{digest}"
    openssl(folder, f"x509 -req -in sub.csr {signer} -extfile sub.cnf -out sub.crt")
    both = [(folder / name).read_text() for name in ("top.crt", "sub.crt")]
    (folder / "bundle.crt").write_text("".join(both))
    for issuing in issue_version_3, issue:
        issuing(folder, own := uuid.uuid4().hex, "localhost", by="sub")
        database.serve(own)
        assert not is_refused_by_libpq(database.uri("verify-full", rootcert="bundle.crt"))
        assert database.refusal("verify-full", rootcert="bundle.crt") == ""
    # Another root of that name has signed nothing.
    openssl(folder, f"req -x509 {key} -subj /CN=top -out top.crt")
    (folder / "bundle.crt").write_text((folder / "top.crt").read_text() + both[1])
    for issuing in issue_version_3, issue:
        issuing(folder, own := uuid.uuid4().hex, "localhost", by="sub")
        database.serve(own)
        assert "certificate" in database.refusal("verify-full", rootcert="bundle.crt")
