"""HTTPS to nodes and stores, and tokens as people paste them."""

import json
import ssl
import subprocess
from datetime import UTC, datetime, timedelta
from http.server import BaseHTTPRequestHandler, HTTPServer
from ipaddress import ip_address

import pytest
import requests
from cryptography import x509
from cryptography.hazmat.primitives import hashes, serialization
from cryptography.hazmat.primitives.asymmetric import ec
from harness import LAKEPIN, eventually, free_ports
from harness.processes import in_background

import lakepin

CONSENTS = True
ROWS = 10
LARGE = [{"filter": f"model = '{'v' * 5_000_000}'"}] * 4


def certificate(path, is_authority=True):
    """Self-signed, by default as `openssl req -x509` makes it. Returns its key."""
    key, now = ec.generate_private_key(ec.SECP256R1()), datetime.now(UTC)
    name = x509.Name.from_rfc4514_string("CN=node")
    times = now - timedelta(days=1), now + timedelta(days=1)
    made = x509.CertificateBuilder(name, name, key.public_key(), 1, *times)
    made = made.add_extension(x509.BasicConstraints(is_authority, None), True)
    address = x509.SubjectAlternativeName([x509.IPAddress(ip_address("127.0.0.1"))])
    made = made.add_extension(address, False).sign(key, hashes.SHA256())
    path.write_bytes(made.public_bytes(serialization.Encoding.PEM))
    plain = serialization.PrivateFormat.PKCS8, serialization.NoEncryption()
    return key.private_bytes(serialization.Encoding.PEM, *plain)


@pytest.fixture(scope="module")
def secured(lake):
    """The address and the certificate of a node whose token is `secret`."""
    address, cert, key = f"127.0.0.1:{free_ports()}", lake.folder / "cert", lake.folder / "key"
    key.write_bytes(certificate(cert))
    flags = [f"--listen={address}", f"--tls-cert={cert}", f"--tls-key={key}", "--token=secret"]
    lake.start("secured", [LAKEPIN, "serve", *flags, "--cache-disk=0"])
    eventually(lambda: requests.get(f"https://{address}/healthz", verify=cert))
    return address, str(cert)


def test_the_shell_trusts_the_nodes_certificate_and_no_other(lake, handle, secured, tmp_path):
    def search(cert, token, *flags):
        command = [LAKEPIN, "search", handle.name, f"--url={secured[0]}", f"--tls-cert={cert}"]
        environment = lake.environment | {"LAKEPIN_TOKEN": token}
        return subprocess.run([*command, *flags], env=environment, capture_output=True)

    eventually(lambda: search(secured[1], "secret\n").returncode == 0, timeout=30)
    certificate(other := tmp_path / "other")
    assert b"certificate" in search(other, "secret").stderr
    (batch := tmp_path / "batch").write_text("\n".join(map(json.dumps, LARGE)))
    assert search(secured[1], "wrong", f"--batch={batch}").returncode == 4


def test_a_listed_certificate_passes_for_no_other_host(lake, handle, secured):
    url = secured[0].replace("127.0.0.1", "localhost")
    flags = [f"--url={url}", f"--tls-cert={secured[1]}", "--token=secret"]
    assert "not valid for name" in lake.lakepin("search", handle.name, *flags, check=False).stderr


def test_python_renews_a_token_that_a_large_batch_was_refused_for(table, handle, secured):
    tokens = iter(["expired", "secret"])
    client = lakepin.Client(secured[0], token=lambda: next(tokens), ca_file=secured[1])
    eventually(lambda: lakepin.Client(secured[0], token="secret\n", ca_file=secured[1]).tables())
    assert len(client.table(handle.name).batch(LARGE, snapshot=table)) == len(LARGE)


def test_python_does_not_retry_a_wrong_certificate(secured, tmp_path):
    certificate(other := tmp_path / "other")
    for ca_file in (other, tmp_path / "missing"):
        with pytest.raises(lakepin.Error) as raised:
            lakepin.Client(f"https://{secured[0]}", ca_file=str(ca_file), timeout_s=5).tables()
        assert not isinstance(raised.value, lakepin.TemporaryError)


def test_a_store_is_trusted_by_the_bundle_that_aws_tools_use(lake, handle, tmp_path):
    reached, cert, key = [], tmp_path / "cert", tmp_path / "key"

    class Store(BaseHTTPRequestHandler):
        def do_GET(self):
            reached.append(self.path)
            self.send_error(400)

    key.write_bytes(certificate(cert, is_authority=False))
    server, context = HTTPServer(("127.0.0.1", 0), Store), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(cert, key)
    server.socket = context.wrap_socket(server.socket, server_side=True)
    with in_background(server) as port:
        variables = {"AWS_ENDPOINT_URL": f"https://127.0.0.1:{port}", "AWS_CA_BUNDLE": str(cert)}
        subprocess.run([LAKEPIN, "keep", handle.name, "--list"], env=lake.environment | variables)
    assert reached
