"""An Iceberg REST catalog over PyIceberg's SQL catalog."""

import json
import secrets
import threading
from contextlib import contextmanager
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit

from pyiceberg import exceptions
from pyiceberg.partitioning import PartitionSpec
from pyiceberg.schema import Schema
from pyiceberg.table import CommitTableRequest

from .processes import in_background
from .sigv4 import check_signature

SEPARATOR = "\x1f"
STATUS_OF = {
    exceptions.BadRequestError: 400,
    PermissionError: 401,
    exceptions.ForbiddenError: 403,
    exceptions.NoSuchNamespaceError: 404,
    exceptions.NoSuchTableError: 404,
    exceptions.CommitFailedException: 409,
    exceptions.NamespaceAlreadyExistsError: 409,
    exceptions.TableAlreadyExistsError: 409,
}


class RestCatalog:
    """Anyone may call it unless it has `tokens` or a `credential` (`ID:SECRET`) that earns one.

    `vended` are the storage settings that come with each table for its folder, and `config` those
    that name no folder. With `signed_for`, each request needs a SigV4 signature for that service.
    """

    def __init__(
        self, catalog, tokens=(), credential=None, vended=None, config=None, signed_for=None
    ):
        self.config, self.signed_for = config or {}, signed_for
        self.catalog, self.credential, self.vended = catalog, credential, vended
        self.tokens, self.is_open = set(tokens), not tokens and not credential
        self.lock = threading.Lock()
        self.gives_etags = False
        """As on Polaris, they cover only the metadata file's location."""
        self.read_restrictions = {}
        """By the last part of a table's name."""

    @contextmanager
    def serving(self):
        """Its URI."""
        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.rest = self
        with in_background(server) as port:
            yield f"http://127.0.0.1:{port}"

    def answer(self, method, target, headers, body):
        url = urlsplit(target)
        route = [unquote(part) for part in url.path.split("/")[2:]]
        if self.signed_for:
            check_signature(
                self.signed_for, method, f"http://{headers['Host']}{target}", headers, body
            )
        if route == ["oauth", "tokens"]:
            return self._issue_token(dict(parse_qsl(body.decode())))
        token = headers.get(
            "Original-Authorization", headers.get("Authorization", "")
        ).removeprefix("Bearer ")
        if not self.is_open and token not in self.tokens:
            raise PermissionError("the token is not valid")
        match method, route:
            case "GET", ["config"]:
                return {"defaults": {}, "overrides": {"prefix": "lake"}}
            case "GET", ["lake", "namespaces"]:
                parent = dict(parse_qsl(url.query)).get("parent")
                return {"namespaces": self.catalog.list_namespaces(parts(parent) if parent else ())}
            case "POST", ["lake", "namespaces"]:
                self.catalog.create_namespace(tuple(json.loads(body)["namespace"]))
                return json.loads(body)
            case "GET", ["lake", "namespaces", namespace, "tables"]:
                names = self.catalog.list_tables(parts(namespace))
                return {"identifiers": [{"namespace": n[:-1], "name": n[-1]} for n in names]}
            case "POST", ["lake", "namespaces", namespace, "tables"]:
                return self._create(parts(namespace), json.loads(body))
            case _, ["lake", "namespaces", namespace, "tables", name]:
                reply = self._on_table(method, (*parts(namespace), name), body)
                is_brief = dict(parse_qsl(url.query)).get("snapshots") == "refs"
                return without_history(reply) if is_brief else reply
        raise NotImplementedError(f"{method} {target}")

    def _issue_token(self, form):
        if f"{form.get('client_id')}:{form.get('client_secret')}" != self.credential:
            raise PermissionError("the client is not known")
        self.tokens.add(token := secrets.token_hex())
        return {"access_token": token, "token_type": "bearer", "expires_in": 3600}

    def _create(self, namespace, request):
        table = self.catalog.create_table(
            (*namespace, request["name"]),
            Schema.model_validate(request["schema"]),
            request.get("location"),
            PartitionSpec.model_validate(request.get("partition-spec") or {"fields": []}),
            properties=request["properties"],
        )
        return described(table)

    def _on_table(self, method, name, body):
        if method == "DELETE":
            return self.catalog.drop_table(name)
        table = self.catalog.load_table(name)
        if method == "POST":
            commit = CommitTableRequest.model_validate_json(body)
            after = self.catalog.commit_table(table, commit.requirements, commit.updates)
            # As Java's servers do, if the table's properties ask for it.
            self.catalog._delete_old_metadata(table.io, table.metadata, after.metadata)
            return described(after)
        grants = [{"prefix": table.location(), "config": self.vended}] if self.vended else []
        access = {"storage-credentials": grants, "config": self.config}
        if name[-1] in self.read_restrictions:
            access["read-restrictions"] = self.read_restrictions[name[-1]]
        return described(table) | access


class Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def do_GET(self):
        rest, body = self.server.rest, self.rfile.read(int(self.headers.get("Content-Length", 0)))
        try:
            with rest.lock:
                status, reply = 200, rest.answer(self.command, self.path, self.headers, body)
        except tuple(STATUS_OF) as error:
            status = STATUS_OF[type(error)]
            reply = {"error": {"message": str(error), "type": type(error).__name__, "code": status}}
        text = json.dumps(reply).encode()
        gives_etags = getattr(rest, "gives_etags", False)  # It may be anything with an `answer`.
        etag = gives_etags and status == 200 and (reply or {}).get("metadata-location")
        if etag and etag == self.headers["If-None-Match"]:
            status, text = 304, b""
        self.send_response(status)
        if etag:
            self.send_header("ETag", etag)
        self.send_header("Content-Type", "application/json")
        self.send_header("Content-Length", str(len(text)))
        self.end_headers()
        self.wfile.write(text)

    do_POST = do_DELETE = do_GET

    def log_message(self, *_):
        pass


def parts(namespace):
    return tuple(namespace.split(SEPARATOR))


def described(table):
    metadata = json.loads(table.metadata.model_dump_json())
    return {"metadata-location": table.metadata_location, "metadata": metadata}


def without_history(reply):
    metadata = reply["metadata"]
    named = {ref["snapshot-id"] for ref in metadata.get("refs", {}).values()}
    for key in "snapshots", "snapshot-log":
        metadata[key] = [it for it in metadata.get(key, []) if it["snapshot-id"] in named]
    return reply
