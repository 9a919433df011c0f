"""Just enough of an S3 client. It sends each request once, so the record has every try."""

import hashlib
import hmac
import http.client
import re
import ssl
import time
from dataclasses import dataclass, field
from urllib.parse import quote

from load.clients import HANG_S

PORT = 7006


@dataclass
class Reply:
    status: int | None = None  # None if no answer came.
    etag: str | None = None
    body: bytes = b""
    is_whole: bool = False
    has_hung: bool = False

    def element(self, name: str) -> str | None:
        found = re.search(f"<{name}>(.*?)</{name}>".encode(), self.body)
        return found[1].decode() if found else None

    @property
    def error(self) -> str | None:
        """A completed upload can fail after its status has been sent."""
        return self.element("Code") if self.body.lstrip().startswith(b"<") else None


@dataclass
class Endpoint:
    address: str
    tls: ssl.SSLContext
    key: dict = field(default_factory=dict)

    def send(self, method: str, path: str, headers: dict, body: bytes = b"", cut_at: int | None = None) -> Reply:
        """With `cut_at` it hangs up once so much of the body is sent."""
        connection, reply = http.client.HTTPSConnection(self.address, PORT, timeout=HANG_S, context=self.tls), Reply()
        try:
            connection.request(method, path, body[:cut_at], headers | {"content-length": str(len(body))})
            if cut_at is None:
                response = connection.getresponse()
                reply.status, reply.etag = response.status, response.getheader("etag")
                reply.body, reply.is_whole = response.read(), True
        except http.client.IncompleteRead as cut:
            reply.body = cut.partial
        except (OSError, http.client.HTTPException) as error:
            reply.has_hung = isinstance(error, TimeoutError)
        finally:
            connection.close()
        return reply

    def call(self, method: str, path: str, query: dict, headers: dict, body: bytes = b"", cut_at: int | None = None) -> Reply:
        """Signs by version 4. The body is left unsigned, so that no checksum saves the gateway from a cut one."""
        key, stamp = self.key, time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = headers | {"host": f"{self.address}:{PORT}", "x-amz-date": stamp, "x-amz-content-sha256": "UNSIGNED-PAYLOAD"}
        asked = "&".join(f"{name}={quote(str(value), safe='')}" for name, value in sorted(query.items()))
        names, scope = sorted(headers), [stamp[:8], "us-east-1", "s3", "aws4_request"]
        request = [method, path, asked, *(f"{name}:{headers[name]}" for name in names), "", ";".join(names), "UNSIGNED-PAYLOAD"]
        text = ["AWS4-HMAC-SHA256", stamp, "/".join(scope), hashlib.sha256("\n".join(request).encode()).hexdigest()]
        signature = f"AWS4{key['secret_key']}".encode()
        for part in [*scope, "\n".join(text)]:
            signature = hmac.digest(signature, part.encode(), "sha256")
        credential = f"Credential={'/'.join([key['access_key'], *scope])}, SignedHeaders={';'.join(names)}"
        headers["authorization"] = f"AWS4-HMAC-SHA256 {credential}, Signature={signature.hex()}"
        return self.send(method, f"{path}?{asked}" if asked else path, headers, body, cut_at)
