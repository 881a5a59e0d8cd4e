"""Checks AWS signatures with botocore's signer."""

import re

from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.credentials import Credentials

SECRET_KEY, REGION = "testsecret123", "us-east-1"
HEADER = r"AWS4-HMAC-SHA256 Credential=(.+?)/.*SignedHeaders=(.+?), *Signature=(.+)"


def check_signature(service, method, url, headers, body):
    """The id of the key that signed a request. Raises `PermissionError` if the signature is bad."""
    if not (parts := re.fullmatch(HEADER, headers.get("Authorization", ""))):
        raise PermissionError("the request is not signed")
    key, names, signature = parts.groups()
    signed = {name: headers[name] for name in names.split(";")}
    request = AWSRequest(method, url, signed, body)
    request.context["timestamp"] = headers["X-Amz-Date"]
    signer = SigV4Auth(Credentials(key, SECRET_KEY), service, REGION)
    text = signer.string_to_sign(request, signer.canonical_request(request))
    is_of_body = signed.get("x-amz-content-sha256", signer.payload(request)) == signer.payload(
        request
    )
    if signer.signature(text, request) != signature or not is_of_body:
        raise PermissionError("the signature does not match")
    return key
