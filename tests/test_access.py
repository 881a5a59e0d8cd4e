"""OIDC tokens, and the policy of who may search which table."""

import json
import socket
import subprocess
import time

import jwt
import pyarrow as pa
import pytest
import requests
from harness import FRAME_INDEX, LAKEPIN, Lake, Service, eventually, frames, free_ports, program
from harness.clouds import identity_provider
from playwright.sync_api import expect, sync_playwright

import lakepin

CONSENTS = True
POLICY = """
[[allow]]
groups = ["robotics"]
tables = ["robots.*"]

[[allow]]
subjects = ["bob"]
tables = ["people.reviews"]

[[allow]]
groups = ["people"]
tables = ["people.lists"]

[[allow]]
subjects = ["prometheus"]
metrics = true

[[allow]]
subjects = ["on-call"]
queries = true
"""
OPEN_ROUTES = {"/healthz", "/readyz"}


@pytest.fixture(scope="module")
def issuer():
    with identity_provider() as url:
        yield url


@pytest.fixture(scope="module")
def settings(lake, issuer):
    (lake.folder / "policy.toml").write_text(POLICY)
    return {
        "LAKEPIN_OIDC_ISSUER": issuer,
        "LAKEPIN_OIDC_AUDIENCE": "search",
        "LAKEPIN_OIDC_CLIENT_ID": "page",
        "LAKEPIN_ACCESS_POLICY": str(lake.folder / "policy.toml"),
        "LAKEPIN_CLUSTER_KEY": "hush-key",
    }


@pytest.fixture(scope="module")
def service(lake, settings):
    service = Service(lake, nodes=2, LAKEPIN_TOKEN="hush", LAKEPIN_LOG_FORMAT="json", **settings)
    service.http.headers["Authorization"] = "Bearer hush"
    for name in ("robots.frames", "people.reviews"):
        service.index(lake.create_table(name, frames(0, 300)), *FRAME_INDEX)
    return service


@pytest.fixture(scope="module")
def token(issuer):
    def issue(subject, **claims):
        claims = json.dumps({"sub": subject, "aud": "search"} | claims)
        form = {"grant_type": "client_credentials", "claims": claims}
        return requests.post(f"{issuer}/token", data=form).json()["access_token"]

    return issue


def call(service, token, path, body=None, node=0):
    headers = {"Authorization": f"Bearer {token}"} if token else {}
    method = "GET" if body is None else "POST"
    return requests.request(method, service.urls[node] + path, json=body, headers=headers)


def search(service, token, table="robots.frames", node=0, **request):
    return call(
        service, token, f"/v1/tables/{table}/search", {"deadline_ms": 60_000} | request, node
    )


def test_every_route_follows_the_policy(service, token):
    ada, bob = token("ada", groups=["robotics"]), token("bob")
    routes = requests.get(f"{service.urls[0]}/openapi.json").json()["paths"]
    assert len([route for route in routes if "{table}" in route]) >= 3
    for route in routes.keys() - OPEN_ROUTES - {"/v1/queries/{id}"}:
        body = {"queries": [{}]} if "batch" in route else {} if "post" in routes[route] else None

        def status(token, table, route=route, body=body):
            return call(service, token, route.format(table=table), body).status_code

        assert (status(None, "robots.frames"), status("hush", "people.reviews")) == (401, 200)
        if "{table}" in route:
            assert (status(ada, "robots.frames"), status(bob, "people.reviews")) == (200, 200)
            for table in ("people.reviews", "people%2Ereviews", "people.absent", "Robots.frames"):
                assert status(ada, table) == 403, (route, table)
            assert (status(bob, "robots.frames"), status(ada, "robots.absent")) == (403, 404)
    assert call(service, ada, "/metrics").json()["error"]["code"] == "forbidden"
    assert "people.reviews" in call(service, token("prometheus"), "/metrics").text
    for who, names in [(ada, ["robots.frames"]), (bob, ["people.reviews"]), (token("eve"), [])]:
        assert [it["name"] for it in call(service, who, "/v1/tables").json()["tables"]] == names


def test_only_those_whom_the_policy_names_list_and_cancel_queries(service, token):
    def statuses(who):
        url, headers = f"{service.urls[0]}/v1/queries", {"Authorization": f"Bearer {who}"}
        asked = requests.get(url, headers=headers), requests.delete(f"{url}/7", headers=headers)
        return [response.status_code for response in asked]

    assert statuses("wrong") == [401, 401]
    assert statuses(token("bob")) == statuses(token("prometheus")) == [403, 403]
    assert statuses(token("on-call")) == statuses("hush") == [200, 404]
    assert search(service, token("on-call"), "people.reviews").status_code == 403


def test_a_cursor_is_worth_nothing_without_the_right(service, token):
    ada, bob = token("ada", groups=["robotics"]), token("bob")
    cursor = search(service, bob, "people.reviews").json()["next_cursor"]
    assert search(service, bob, "people.reviews", node=1, cursor=cursor).ok
    assert search(service, ada, "people.reviews", cursor=cursor).status_code == 403
    assert search(service, ada, "robots.frames", cursor=cursor).status_code == 400


def test_exports_follow_the_policy(lake, service, token, tmp_path):
    bob = token("bob")
    client = lakepin.Client(service.urls[0], token=bob)
    client.table("people.reviews").export(tmp_path / "own.parquet")
    with pytest.raises(lakepin.Forbidden, match="does not let bob search robots.frames"):
        client.table("robots.frames").export(tmp_path / "other.parquet")
    flags = ["--all", f"--url={service.urls[0]}", f"--token={bob}"]
    assert lake.lakepin("search", "robots.frames", *flags, check=False).returncode == 4


def test_only_a_current_token_that_the_provider_issued_for_us_passes(service, token, issuer):
    now, good = int(time.time()), token("bob")
    claims, header = (
        jwt.decode(good, options={"verify_signature": False}),
        jwt.get_unverified_header(good),
    )
    head, _, signature = good.split(".")
    for bad, cause in [
        (token("bob", exp=now - 100), "has expired"),
        (token("bob", nbf=now + 1000), "not valid yet"),
        (token("bob", exp=None), "exp"),
        (token("bob", aud="another"), "is not for search or page"),
        (token("bob", aud=None), "aud"),
        (token("bob", iss=f"{issuer}/other"), "was not issued by"),
        (token(None), "lacks the claim sub"),
        (f"{head}.{token('ada').split('.')[1]}.{signature}", "was not issued by"),
        (
            jwt.encode(
                claims, jwt.PyJWK({"kty": "oct", "k": "s" * 44}), "HS256", {"kid": header["kid"]}
            ),
            "was not issued by",
        ),
        (jwt.encode(claims, None, "none"), "not a signed JWT"),
        ("hush-wrong", "is wrong"),
    ]:
        reply = search(service, bad, "people.reviews")
        assert reply.status_code == 401 and cause in reply.text, reply.text
    for claims in [{"aud": ["x", "search"]}, {"aud": None, "client_id": "search"}]:
        assert search(service, token("bob", **claims), "people.reviews").ok


@pytest.mark.parametrize("algorithm", ["PS384", "ES384", "ES512", "EdDSA"])
def test_a_provider_may_sign_with_any_usual_algorithm(service, issuer, algorithm):
    key = jwt.PyJWK(requests.post(f"{issuer}/keys/{algorithm}").json())
    claims = {"iss": issuer, "aud": "search", "sub": "bob", "exp": time.time() + 600.5}
    good, other = (
        jwt.encode(claims | {"sub": who}, key, algorithm, {"kid": key.key_id}).split(".")
        for who in ("bob", "ada")
    )
    eventually(lambda: search(service, ".".join(good), "people.reviews"), every=0.5)
    assert search(service, ".".join(other[:2] + good[2:])).status_code == 401


def test_a_token_that_has_passed_still_expires(service, token):
    # A node allows 30 s for the difference between clocks.
    brief = token("bob", exp=int(time.time()) - 20)
    assert call(service, brief, "/v1/tables").ok
    eventually(lambda: call(service, brief, "/v1/tables").status_code == 401, every=0.5)


def test_new_keys_and_a_new_policy_need_no_restart(lake, service, token, issuer):
    key = jwt.PyJWK(requests.post(f"{issuer}/keys/ES256").json())
    claims = {"iss": issuer, "aud": "search", "sub": "cy", "exp": int(time.time()) + 600}
    cy = jwt.encode(claims, key, "ES256", {"kid": key.key_id})
    eventually(lambda: search(service, cy).status_code == 403, every=0.5)

    policy, log = lake.folder / "policy.toml", service.folder / "node-0.log"
    policy.write_text(POLICY + "[[allow]]\nsubjects = ['cy']\ntables = ['*']")
    cursor = eventually(lambda: search(service, cy), every=0.5).json()["next_cursor"]
    policy.write_text("[[allow]")
    eventually(lambda: "the last one stays" in log.read_text())
    assert search(service, cy, cursor=cursor).ok
    policy.write_text(POLICY)
    eventually(lambda: search(service, cy, cursor=cursor).status_code == 403, every=0.5)


def test_logs_name_the_subject_of_each_query_and_no_token(service, token):
    dee = token("dee\nforged", groups=["robotics"])
    query_id = search(service, dee).headers["X-Request-Id"]
    search(service, dee, "people.reviews")

    def lines():
        text = (service.folder / "node-0.log").read_text()
        assert dee not in text
        found = [json.loads(line) for line in text.splitlines() if "lakepin::access" in line]
        found = [line for line in found if line["subject"] == "dee\nforged"]
        return len(found) == 2 and [(it["table"], it["status"], it.get("id")) for it in found]

    assert eventually(lines) == [("robots.frames", 200, query_id), ("people.reviews", 403, None)]


def test_a_request_is_logged_although_its_client_hangs_up(service, token):
    host, port = service.addresses[0].split(":")
    head = f"Authorization: Bearer {token('fay', groups=['robotics'])}\r\nHost: {host}\r\n"
    # It waits for a snapshot that never comes.
    body = json.dumps({"snapshot": {"at_least": "1"}, "deadline_ms": 60_000})
    head += f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n"
    with socket.create_connection((host, port)) as client:
        client.sendall(
            f"POST /v1/tables/robots.frames/search HTTP/1.1\r\n{head}\r\n{body}".encode()
        )
        eventually(lambda: "fay" in call(service, "hush", "/v1/queries").text)
    log = service.folder / "node-0.log"
    eventually(lambda: [it for it in log.read_text().splitlines() if "fay" in it and ":499" in it])


def test_a_writer_cannot_bring_another_tables_rows_into_its_own(lake, service, token):
    theirs = lake.catalog.load_table("people.reviews").scan().plan_files()
    table = lake.create_table("robots.copy", frames(0, 0))
    data_file = next(iter(theirs)).file
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(data_file)
    done = lake.lakepin("index", "create", "robots.copy", *FRAME_INDEX, "--wait", check=False)
    assert done.returncode and "--allow-location" in done.stderr
    assert not search(service, token("ada", groups=["robotics"]), "robots.copy", deadline_ms=500).ok
    lake.lakepin("index", "drop", "robots.copy")


def refuses_every_route(service, token, table):
    hidden = {"select": [], "limit": 1, "text": {"query": "cup"}, "facets": ["frame_id"]}
    snapshot = {"exact": str(table.refresh().metadata.current_snapshot_id)}
    name = ".".join(table.name())
    for node in range(len(service.urls)):
        for route, body in [
            ("search", {}),
            ("search", hidden),
            ("search", hidden | {"snapshot": snapshot}),
            ("batch", {"queries": [hidden]}),
        ]:
            reply = call(service, token, f"/v1/tables/{name}/{route}", body, node)
            assert reply.status_code == 403 and "another table's" in reply.text, reply.text


@pytest.mark.parametrize("folder", ["robots/own", "people", "people/pay", "people/pay/data", None])
def test_no_folder_or_earlier_index_shows_another_teams_rows(tmp_path, settings, token, folder):
    policy = tmp_path / "policy.toml"
    policy.write_text(POLICY.replace("people.reviews", "people.*"))
    with Lake(tmp_path, commits=True) as lake:
        theirs = lake.create_table("people.pay", frames(0, 300), location="s3://lake/people/pay")
        if folder:
            ours = lake.create_table("robots.t", frames(0, 0), location=f"s3://lake/{folder}")
            with ours.transaction() as change, change.update_snapshot().fast_append() as append:
                append.append_data_file(next(iter(theirs.scan().plan_files())).file)
        else:
            lake.catalog.create_namespace("robots")
            ours = lake.catalog.register_table("robots.t", theirs.metadata_location)
        lake.environment["LAKEPIN_ALLOW_LOCATION"] = "s3://lake"
        with Service(lake, nodes=1) as before_the_policy:
            for table in (theirs, ours):
                before_the_policy.index(table, *FRAME_INDEX)

        lake.environment |= settings | {
            "LAKEPIN_TOKEN": "hush",
            "LAKEPIN_ACCESS_POLICY": str(policy),
        }
        service = Service(lake, nodes=2)
        refuses_every_route(service, token("ada", groups=["robotics"]), ours)
        done = lake.lakepin("doctor", "robots.t", "--json", check=False)
        assert done.returncode == 7 and "--allow-location" in done.stdout
        # Nothing tells which of two tables in one folder was there first.
        assert search(service, "hush", "people.pay").ok == (folder not in ("people/pay", None))


def test_no_change_of_the_policy_opens_a_copy_of_another_teams_table(tmp_path, settings, token):
    policy, ada = tmp_path / "policy.toml", token("ada", groups=["robotics"])

    def let_search_the_copy(*groups):
        rules = "[[allow]]\ngroups = ['hr']\ntables = ['people.*']\n"
        (tmp_path / "new").write_text(
            f"{rules}[[allow]]\ngroups = {[*groups]}\ntables = ['copy.*']"
        )
        (tmp_path / "new").replace(policy)

    def is_refused_for(cause):
        reply = search(service, ada, "copy.pay")
        assert reply.status_code == 403, reply.text
        return cause in reply.text

    def body_that_outlasts_the_rule():
        yield b"{"
        let_search_the_copy("hr")
        eventually(
            lambda: is_refused_for("does not let") and search(service, "hush", "copy.pay").ok
        )
        yield b"}"

    let_search_the_copy("hr")
    with Lake(tmp_path, commits=True) as lake:
        theirs = lake.create_table("people.pay", frames(0, 10))
        lake.catalog.create_namespace("copy")
        copy = lake.catalog.register_table("copy.pay", theirs.metadata_location)
        lake.environment |= settings | {
            "LAKEPIN_TOKEN": "hush",
            "LAKEPIN_ACCESS_POLICY": str(policy),
        }
        service = Service(lake, nodes=1)
        service.http.headers["Authorization"] = "Bearer hush"
        service.index(copy, *FRAME_INDEX)
        let_search_the_copy("hr", "robotics")
        eventually(lambda: is_refused_for("another table's"), every=0.01)

        url = f"{service.urls[0]}/v1/tables/copy.pay/search"
        headers = {"Authorization": f"Bearer {ada}"}
        reply = requests.post(url, data=body_that_outlasts_the_rule(), headers=headers)
        assert reply.status_code == 403, reply.text


def test_a_table_in_the_parent_folder_of_another_is_not_indexed_with_its_files(lake, service):
    theirs = lake.catalog.load_table("people.reviews")
    parent = theirs.location().rpartition("/")[0]
    table = lake.create_table("robots.parent", frames(0, 100), location=parent)
    service.index(table, *FRAME_INDEX)
    with table.transaction() as change, change.update_snapshot().fast_append() as append:
        append.append_data_file(next(iter(theirs.scan().plan_files())).file)
    eventually(
        lambda: (
            "folder of people.reviews" in lake.lakepin("index", "status", "robots.parent").stdout
        )
    )
    lake.lakepin("index", "drop", "robots.parent")


def test_tables_with_the_same_readers_may_share_a_folder(lake, service, token):
    lake.create_table("robots.reused", frames(0, 100))
    old = lake.catalog.rename_table("robots.reused", "robots.earlier")
    for table in (old, lake.create_table("robots.reused", frames(100, 50))):
        service.index(table, *FRAME_INDEX)
    for name, rows in [("robots.earlier", 100), ("robots.reused", 50)]:
        reply = search(service, token("ada", groups=["robotics"]), name, count=True)
        assert reply.json()["count"] == rows
        lake.lakepin("index", "drop", name)


def test_the_web_page_signs_in_and_shows_only_what_the_policy_allows(service):
    with sync_playwright() as playwright:
        quiet = ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        page = playwright.chromium.launch(
            executable_path=program("chromium"), args=quiet
        ).new_page()
        page.goto(f"{service.urls[0]}/#table=robots.frames&filter=frame_id+%3C+7")
        page.get_by_role("button", name="Sign in with").click(timeout=60_000)
        expect(page.locator("#summary")).to_contain_text("7 matching rows", timeout=60_000)
        assert "code=" not in page.url and "people.reviews" not in page.content()


def test_signing_in_has_no_dead_ends(service):
    """B753. The mock signs in at once, so the test puts a login page before it."""

    def login_page(call):
        onward = call.request.url.replace("/authorize?", "/authorize/?")
        call.fulfill(content_type="text/html", body=f'<a href="{onward}">Log in</a>')

    def expect_the_search():
        expect(page.locator("#summary")).to_contain_text("7 matching rows", timeout=60_000)
        assert "code=" not in page.url

    with sync_playwright() as playwright:
        quiet = ["--no-proxy-server", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"]
        browser = playwright.chromium.launch(executable_path=program("chromium"), args=quiet)
        page = browser.new_page()
        page.set_default_timeout(60_000)
        page.route(lambda url: "/authorize?" in url, login_page)
        page.goto(f"{service.urls[0]}/#table=robots.frames&filter=frame_id+%3C+7")
        page.get_by_role("button", name="Sign in with").click()
        page.get_by_text("Log in").click()
        expect_the_search()
        page.go_back()
        page.get_by_text("Log in").click()
        expect_the_search()

        page.goto(f"{service.urls[0]}/#table=people.reviews")
        expect(page.get_by_role("alert")).to_contain_text("policy", timeout=60_000)
        page.get_by_role("button", name="Use another account").click()
        page.get_by_role("button", name="Sign in with").click()
        assert "prompt=login" in page.get_by_text("Log in").get_attribute("href")


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"LAKEPIN_CLUSTER_KEY": ""}, "LAKEPIN_CLUSTER_KEY"),
        ({"LAKEPIN_CLUSTER_KEY": " \n"}, "LAKEPIN_CLUSTER_KEY holds only white space"),
        ({"LAKEPIN_TOKEN": "\n"}, "LAKEPIN_TOKEN holds only white space"),
        ({"LAKEPIN_OIDC_ISSUER": ""}, "OIDC needs"),
        ({"LAKEPIN_ACCESS_POLICY": ""}, "OIDC needs"),
        ({"LAKEPIN_OIDC_AUDIENCE": "", "LAKEPIN_OIDC_CLIENT_ID": ""}, "OIDC needs"),
        ({"LAKEPIN_OIDC_ISSUER": "http://0.0.0.0:1"}, "HTTPS"),
        ({"LAKEPIN_ACCESS_POLICY": "absent.toml"}, "absent.toml"),
    ],
)
def test_a_node_that_would_be_more_open_than_meant_does_not_start(lake, settings, change, cause):
    command = [LAKEPIN, "serve", f"--listen=127.0.0.1:{free_ports()}"]
    environment = lake.environment | settings | change
    done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=60)
    assert done.returncode == 2 and cause in done.stderr


def test_a_provider_that_is_down_lets_nobody_in(lake, settings, token):
    down = settings | {"LAKEPIN_OIDC_ISSUER": f"http://127.0.0.1:{free_ports()}"}
    with Service(lake, nodes=1, indexers=0, **down) as node:
        assert search(node, token("bob")).json()["error"]["code"] == "identity_unavailable"
        assert search(node, None).status_code == 401


def test_a_subquery_needs_the_right_to_both_tables_on_every_page(service, token):
    both, ada = token("bob", groups=["robotics"]), token("ada", groups=["robotics"])
    sql = "frame_id IN (SELECT frame_id FROM people.reviews WHERE reviewed)"
    answer = search(service, both, filter=sql).json()
    inner = f"frame_id IN (SELECT frame_id FROM robots.frames WHERE {sql})"
    for request in [
        {"filter": sql},
        {"filter": sql, "cursor": answer["next_cursor"]},
        {"filter": inner},
        {"filter": sql.replace("reviews", "absent")},
        {"vector": {"like": f"frame_id = 1 AND (frame_id = 1 OR {sql})"}},
        {"aggregates": {"rate": f"avg({sql})"}},
        {"side_snapshots": answer["side_snapshots"]},
        {"join": {"review": {"table": "people.reviews", "on": ["frame_id"]}}},
    ]:
        assert search(service, both, **request).ok != ("absent" in str(request))
        assert "does not let ada search people." in search(service, ada, **request).text, request
    assert search(service, both, filter=sql, cursor=answer["next_cursor"], node=1).ok
    mined = (
        call(service, it, "/v1/tables/robots.frames/mine", {"filter": inner}) for it in (both, ada)
    )
    assert [response.status_code for response in mined] == [200, 403]
    path, queries = "/v1/tables/robots.frames/batch", {"queries": [{"filter": sql}]}
    allowed, refused = (call(service, who, path, queries) for who in (both, ada))
    assert '"hits"' in allowed.text and '"hits"' not in refused.text and "forbidden" in refused.text
    resumed = queries | {"resume": allowed.headers["Lakepin-Resume"]}
    assert call(service, ada, path, resumed).status_code == 403
    eventually(
        lambda: '"side_tables":"people.reviews"' in (service.folder / "node-0.log").read_text()
    )


def test_a_refused_subquery_is_logged_with_its_table(service, token):
    sql = "frame_id IN (SELECT frame_id FROM people.wanted)"
    assert search(service, token("ada", groups=["robotics"]), filter=sql).status_code == 403
    log = service.folder / "node-0.log"
    eventually(lambda: '"side_tables":"people.wanted"' in log.read_text())
    # The last query begins after the reply has.
    queries = [{"limit": 1}] * 1500 + [{"filter": sql.replace("wanted", "late")}]
    requests.post(
        f"{service.urls[0]}/v1/tables/robots.frames/batch",
        json={"queries": queries},
        headers={"Authorization": f"Bearer {token('ada', groups=['robotics'])}"},
    )
    eventually(lambda: '"side_tables":"people.late"' in log.read_text())


def test_a_running_batch_loses_a_right_that_the_policy_withdraws(tmp_path, settings, token):
    (policy := tmp_path / "policy.toml").write_text(POLICY)
    settings = settings | {"LAKEPIN_ACCESS_POLICY": str(policy), "LAKEPIN_TOKEN": "hush"}
    with Lake(tmp_path, commits=True) as lake:
        service = Service(lake, nodes=1, **settings)
        service.http.headers["Authorization"] = "Bearer hush"
        for name in ("robots.frames", "people.reviews"):
            service.index(lake.create_table(name, frames(0, 300)), "--filter=frame_id")
        bob = token("bob", groups=["robotics"])
        query = {"filter": "frame_id IN (SELECT frame_id FROM people.reviews)", "limit": 300}
        # The answers fill every buffer, so the last query waits until they are read.
        batch = requests.post(
            f"{service.urls[0]}/v1/tables/robots.frames/batch",
            json={"queries": [query] * 1500},
            headers={"Authorization": f"Bearer {bob}", "Accept-Encoding": "identity"},
            stream=True,
        )
        lines = batch.iter_lines()
        assert any(b'"hits"' in line for line in lines)
        policy.write_text(POLICY.replace('"bob"', '"cy"'))
        eventually(lambda: search(service, bob, **query).status_code == 403)
        assert sum(b'"forbidden"' in line for line in lines)


OF_EPISODES = {"by": ["episode_id"], "order": "frame_id"}


@pytest.fixture(scope="module")
def lists(lake, service):
    for name in ("robots.lists", "people.lists"):
        rows = frames(0, 300)
        found = [[{"label": "cup", "seen": it}, {"label": "lid", "seen": -1}] for it in range(300)]
        rows = rows.append_column("state", pa.array([[it, 1] for it in range(300)]))
        table = lake.create_table(name, rows.append_column("found", pa.array(found)))
        service.index(table, "--vector=embedding", "--filter=frame_id,episode_id,state,found")


def reading(table):
    """Requests of robots.lists that read another `table`, each from one place."""
    keys, few = (
        f"(SELECT frame_id FROM {table})",
        f"(SELECT frame_id FROM {table} WHERE state[1] < 9)",
    )
    cup = "len(list_filter(found, lambda d: d.label = 'cup' AND d.seen {})) > 0"
    join = {"join": {"other": {"table": table, "on": ["frame_id"]}}}
    sample = {"sample": {"seed": 7, "key": ["frame_id"]}}
    steps = OF_EPISODES | {"steps": ["TRUE", "TRUE"], "within": 9}
    example = {"clips": OF_EPISODES, "vector": {"like": "frame_id < 9"}}
    return [
        {"filter": f"state[1] IN {keys}"},
        {"filter": cup.format(f"IN {keys}")},
        {"filter": f"frame_id IN (SELECT frame_id FROM {table} WHERE {cup.format('>= 0')})"},
        join | {"filter": "other.state[2] = 1"},
        join | {"filter": cup.format(">= 0").replace("found", "other.found")},
        sample | {"filter": f"frame_id IN {keys}"},
        sample | join | {"select": ["other.notes"]},
        {"clips": steps, "filter": f"frame_id IN {keys}"},
        {"clips": steps | {"steps": ["TRUE", f"frame_id IN {keys}"]}},
        {"clips": steps, "select": ["other.notes"]} | join,
        example | {"vector": {"like": f"frame_id IN {few}"}},
        example | {"filter": f"frame_id IN {keys}"},
        example | join | {"select": ["other.notes"]},
    ]


@pytest.mark.usefixtures("lists")
def test_what_is_new_needs_the_right_to_its_table(service, token):
    ada, bob = token("ada", groups=["robotics"]), token("bob")
    for snapshot in ({"ref": "main"}, {"exact": "1"}):
        since = {"since": {"snapshot": snapshot, "key": ["frame_id"]}}
        status = search(service, ada, "robots.lists", **since).status_code
        assert status == (200 if "ref" in snapshot else 404)
        assert search(service, bob, "robots.lists", **since).status_code == 403


@pytest.mark.usefixtures("lists")
def test_lists_samples_and_clips_need_the_right_to_each_table_that_they_read(service, token):
    both, ada = token("cy", groups=["robotics", "people"]), token("ada", groups=["robotics"])
    for own, request in zip(reading("robots.lists"), reading("people.lists"), strict=True):
        assert search(service, ada, "robots.lists", **own).json()["hits"], own
        assert search(service, token("bob"), "robots.lists", **own).status_code == 403
        first = search(service, both, "robots.lists", **request, limit=2).json()
        assert list(first["side_snapshots"]) == ["people.lists"], request
        later = request | {"cursor": first["next_cursor"]}
        assert search(service, both, "robots.lists", node=1, **later).json()["hits"]
        absent = json.loads(json.dumps(request).replace("people.lists", "people.absent"))
        # The nodes now have the other table's keys in their caches.
        asked = [("search", it) for it in (request, later, absent, request | {"limit": 0})]
        asked += [("batch", {"queries": [request]})] + [("mine", request)] * (
            "clips" not in request
        )
        for route, body in asked:
            refused = call(service, ada, f"/v1/tables/robots.lists/{route}", body).text
            assert "does not let ada search people." in refused, (route, body)
            assert '"forbidden"' in refused and '"hits"' not in refused
