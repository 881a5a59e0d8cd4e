"""Each link of AWS's chain gives the keys that reach the store. Every endpoint is a local one."""

import json
import sys
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl

import pytest
from harness import FRAME_INDEX, Lake, frames, free_ports
from harness.job import behind_rest
from harness.lake import SECRET_KEY, s3_settings
from harness.processes import in_background
from harness.sigv4 import check_signature

CONSENTS = True
ROLE = "arn:aws:iam::123456789012:role/search"


def keys(name):
    ending = {"Token": "t", "SessionToken": "t", "Expiration": "2099-01-01T00:00:00Z"}
    return {"Code": "Success", "AccessKeyId": name, "SecretAccessKey": SECRET_KEY} | ending


class Issuer(BaseHTTPRequestHandler):
    """STS, a container's endpoint and an instance's. A key's id tells how it was got."""

    def do_GET(self):
        if self.path == "/container":
            return self.reply(json.dumps(keys(f"container-{self.headers['Authorization']}")))
        self.reply(json.dumps(keys("instance")) if self.path.endswith("/role") else "role")

    def do_PUT(self):
        self.reply("token")

    def do_POST(self):
        body = self.rfile.read(int(self.headers["Content-Length"]))
        form, url = dict(parse_qsl(body.decode())), f"http://{self.headers['Host']}{self.path}"
        source = form.get("WebIdentityToken") or check_signature(
            "sts", "POST", url, self.headers, body
        )
        name = "-".join(["role", source, *filter(None, [form.get("ExternalId")])])
        fields = "".join(f"<{field}>{value}</{field}>" for field, value in keys(name).items())
        result = (
            f"<{form['Action']}Result><Credentials>{fields}</Credentials></{form['Action']}Result>"
        )
        self.reply(f"<{form['Action']}Response>{result}</{form['Action']}Response>")

    def reply(self, text):
        self.send_response(200)
        self.send_header("x-aws-ec2-metadata-token-ttl-seconds", "600")
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text.encode())

    def log_message(self, *_):
        pass


@pytest.fixture(scope="module")
def issuer():
    with in_background(ThreadingHTTPServer(("127.0.0.1", 0), Issuer)) as port:
        yield f"http://127.0.0.1:{port}"


@pytest.fixture
def keyless(lake, issuer, tmp_path, monkeypatch):
    """The lake, with no keys in lakepin's variables and with some profiles."""
    (tmp_path / "token").write_text("pod")
    (tmp_path / "keys.py").write_text(f"print({json.dumps(keys('process') | {'Version': 1})!r})")
    (tmp_path / "config").write_text(
        f"[profile plain]\naws_access_key_id = plain\naws_secret_access_key = {SECRET_KEY}\n"
        f"[profile assuming]\nrole_arn = {ROLE}\nsource_profile = plain\n"
        f"[profile program]\ncredential_process = {sys.executable} {tmp_path}/keys.py\n"
    )
    environment = {k: v for k, v in lake.environment.items() if "ACCESS_KEY" not in k} | {
        "AWS_CONFIG_FILE": str(tmp_path / "config"),
        "AWS_ENDPOINT_URL_STS": issuer,
        "AWS_EC2_METADATA_SERVICE_ENDPOINT": issuer,
    }
    monkeypatch.setattr(lake, "environment", environment)
    return lake


@pytest.fixture(scope="module", autouse=True)
def table(lake):
    return lake.create_table("robots.frames", frames(0, 10))


OWN = {"AWS_ACCESS_KEY_ID": "own", "AWS_SECRET_ACCESS_KEY": SECRET_KEY}
PROPERTY = "LAKEPIN_CATALOG_PROPERTY"
CONTAINER = {"AWS_CONTAINER_CREDENTIALS_FULL_URI": "{issuer}/container"}


@pytest.mark.parametrize(
    ("key", "variables"),
    [
        ("own", OWN),
        ("plain", {"AWS_PROFILE": "plain"}),
        ("plain", OWN | {PROPERTY: "s3.profile-name=plain"}),
        ("process", {"AWS_PROFILE": "program"}),
        ("role-plain", {"AWS_PROFILE": "assuming"}),
        ("role-own", OWN | {PROPERTY: f"s3.role-arn={ROLE}"}),
        (
            "role-own-x1",
            OWN | {PROPERTY: f"client.assume-role.arn={ROLE},client.assume-role.external-id=x1"},
        ),
        ("role-pod", {"AWS_ROLE_ARN": ROLE, "AWS_WEB_IDENTITY_TOKEN_FILE": "{folder}/token"}),
        ("container-task", CONTAINER | {"AWS_CONTAINER_AUTHORIZATION_TOKEN": "task"}),
        ("container-pod", CONTAINER | {"AWS_CONTAINER_AUTHORIZATION_TOKEN_FILE": "{folder}/token"}),
        ("instance", {"AWS_EC2_METADATA_DISABLED": "false"}),
    ],
)
def test_the_store_gets_the_keys_of(keyless, issuer, tmp_path, key, variables):
    places = {"issuer": issuer, "folder": tmp_path}
    keyless.environment |= {name: text.format(**places) for name, text in variables.items()}
    keyless.store("reset")
    keyless.lakepin("doctor", "robots.frames")
    assert set(keyless.store_stats()["clients"]) == {key}


def test_without_any_the_error_names_the_remedy(keyless):
    done = keyless.lakepin("doctor", "robots.frames", check=False)
    assert done.returncode == 2 and "AWS_PROFILE" in done.stderr


@pytest.mark.parametrize(("has_profile", "key"), [(True, "instance"), (False, "vended")])
def test_keys_vended_for_no_folder_leave_the_index_to_an_instance_profile(
    keyless, has_profile, key
):
    keyless.environment["AWS_EC2_METADATA_DISABLED"] = str(not has_profile).lower()
    keyless.create_table(name := f"vended.{key}", frames(0, 10))
    with behind_rest(keyless, config=s3_settings(keyless.endpoint, "vended")):
        keyless.store("reset")
        keyless.lakepin("index", "create", name, *FRAME_INDEX)
        keyless.lakepin("doctor", name, check=False)
    assert set(keyless.store_stats(key="/_lakepin/")["clients"]) == {key}
    assert "vended" in keyless.store_stats(key=f"/vended/{key}/")["clients"]
    assert "instance" not in keyless.store_stats(key=f"/vended/{key}/")["clients"]


def test_no_parameter_of_a_catalogs_uri_is_logged(tmp_path):
    uri = f"postgres://me@127.0.0.1:{free_ports()}/lake?sslpassword=hush"
    with Lake(tmp_path, commits=True) as lake:
        done = lake.lakepin("index", "status", f"--catalog={uri}", "--log=debug", check=False)
    assert done.returncode == 5 and "hush" not in done.stdout + done.stderr
