"""moto on a loopback port, as Glue, STS and S3, and as a stand-in for Google Cloud Storage."""

import io
import json
import re
import sys
import threading

from moto.core.exceptions import JsonRESTError
from moto.glue.responses import GlueResponse
from moto.server import DomainDispatcherApplication, create_backend_app
from sigv4 import check_signature
from werkzeug.serving import run_simple
from werkzeug.wrappers import Request, Response

S3_KEY = "AWS4-HMAC-SHA256 Credential=google/20270101/us-east-1/s3/aws4_request, Signature=0"
# Glue refuses the fields that it only returns.
READ_ONLY = {"DatabaseName", "CreateTime", "UpdateTime", "VersionId", "CatalogId"}
unchecked_update = GlueResponse.update_table


def update_table(self):
    """moto ignores `VersionId`, and would let one commit undo another."""
    table_input, version = self._get_param("TableInput"), self._get_param("VersionId")
    table = self.glue_backend.get_table(self._get_param("DatabaseName"), table_input["Name"])
    if READ_ONLY & set(json.loads(self.body)["TableInput"]):
        raise JsonRESTError("InvalidInputException", "TableInput has a field of Table")
    if version not in (None, table.as_dict()["VersionId"]):
        raise JsonRESTError("ConcurrentModificationException", "Update table failed")
    return unchecked_update(self)


class Server:
    """Checks Glue's signatures, and takes a request with a bearer token as one to Google."""

    def __init__(self):
        self.moto, self.lock = DomainDispatcherApplication(create_backend_app), threading.Lock()
        self.etags, self.glue_calls = [], 0

    @Request.application
    def __call__(self, request):
        body, authorization = request.get_data(), request.headers.get("Authorization", "")
        request.environ["wsgi.input"] = io.BytesIO(body)
        with self.lock:
            if authorization.startswith("Bearer "):
                return self.as_google(request)
            if "/glue/" in authorization and (refusal := self.glue_refusal(request, body)):
                return Response(json.dumps(refusal), 400)
            if self.refuses_etag(request, authorization):
                return Response("<Error><Code>PreconditionFailed</Code></Error>", 412)
            # The key `twice` has a gateway that sends each request again.
            if "=twice/" in authorization and "/glue/" in authorization:
                again = request.environ | {"wsgi.input": io.BytesIO(body)}
                Response.from_app(self.moto, again, buffered=True)
            return Response.from_app(self.moto, request.environ, buffered=True)

    def refuses_etag(self, request, authorization):
        """For the key `ceph`, an ETag in quotes matches nothing. For `matchless`, none does."""
        if request.method != "PUT" or not (etag := request.headers.get("If-Match")):
            return False
        request.environ["HTTP_IF_MATCH"] = '"{}"'.format(etag.strip('"'))
        return "=matchless/" in authorization or ("=ceph/" in authorization and '"' in etag)

    def glue_refusal(self, request, body):
        """The key `reader` may change nothing, and the key `blind` may list no tables. Every fifth
        call of the key `busy` is throttled, and the database `broken` cannot be listed."""
        try:
            key = check_signature("glue", request.method, request.url, request.headers, body)
        except PermissionError as error:
            return {"__type": "InvalidSignatureException", "message": str(error)}
        action = request.headers["X-Amz-Target"].removeprefix("AWSGlue.")
        if (key, action) in [("reader", "UpdateTable"), ("blind", "GetTables")]:
            message = f"{key} is not authorized to perform: glue:{action}"
            return {"__type": "AccessDeniedException", "Message": message}
        self.glue_calls += key == "busy"
        if key == "busy" and self.glue_calls % 5 == 0:
            return {"__type": "ThrottlingException", "Message": "Rate exceeded"}
        if action == "GetTables" and json.loads(body)["DatabaseName"] == "broken":
            return {"__type": "FederationSourceException", "Message": "the source is gone"}
        return None

    def as_google(self, request):
        """Google's XML API is S3's, but its conditions are on generations."""
        environ = request.environ | {"HTTP_AUTHORIZATION": S3_KEY}
        match request.headers.get("x-goog-if-generation-match"):
            case "0":
                environ["HTTP_IF_NONE_MATCH"] = "*"
            case str(generation):
                environ["HTTP_IF_MATCH"] = self.etags[int(generation) - 1]
        reply = Response.from_app(self.moto, environ, buffered=True)
        if etag := reply.headers.get("ETag") or next(
            iter(
                re.findall(
                    "<ETag>(.+?)<", reply.get_data(as_text=True) if request.method == "POST" else ""
                )
            ),
            None,
        ):
            if etag not in self.etags:
                self.etags.append(etag)
            reply.headers["x-goog-generation"] = str(self.etags.index(etag) + 1)
        return reply


if __name__ == "__main__":
    GlueResponse.update_table = update_table
    run_simple("127.0.0.1", int(sys.argv[1]), Server(), threaded=True)
