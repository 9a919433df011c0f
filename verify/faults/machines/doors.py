"""The ways into the filesystem that a recorder uses: `pactfs batch`, a gateway's HTTP, and mounts as another account."""

import base64
import concurrent.futures
import contextlib
import ctypes
import hashlib
import hmac
import http.client
import itertools
import json
import pwd
import threading
import time
import urllib.parse

LIBC = ctypes.CDLL(None)


class Refused(Exception):
    """An error in place of an answer. `kind` is pactfs's name for it, or an HTTP status."""

    def __init__(self, kind, message=""):
        super().__init__(f"{kind}: {message}")
        self.kind = kind


class Batch:
    """One `pactfs batch`, shared by any number of threads."""

    def __init__(self, process):
        self._process, self._ids, self._waiting, self._lock = process, itertools.count(), {}, threading.Lock()
        threading.Thread(target=self._hand_out_replies, daemon=True).start()

    def _hand_out_replies(self):
        for reply in map(json.loads, self._process.stdout):
            self._waiting.pop(reply["id"]).set_result(reply)

    def send(self, op, **fields):
        if "data" in fields:
            fields["data"] = base64.b64encode(fields["data"]).decode()
        with self._lock:
            number = next(self._ids)
            reply = self._waiting[number] = concurrent.futures.Future()
            self._process.stdin.write(json.dumps({"id": number, "op": op, **fields}).encode() + b"\n")
            self._process.stdin.flush()
        return reply

    def call(self, op, **fields):
        reply = self.send(op, **fields).result()
        if not reply["ok"]:
            raise Refused(reply["error"], reply["message"])
        return reply

    def read(self, path, **fields):
        return base64.b64decode(self.call("read", path=path, **fields)["data"])


def unless_missing(call, *arguments, **fields):
    """Gives None if there is no such file."""
    try:
        return call(*arguments, **fields)
    except FileNotFoundError:
        return None
    except Refused as refusal:
        if refusal.kind in ("not_found", 404):
            return None
        raise


class Gateway:
    """S3 with signatures of version 4, and links. Nothing is ever sent twice, so each answer is that of one request."""

    def __init__(self, port, tokens):
        self._host, self._tokens = f"127.0.0.1:{port}", tokens

    def s3(self, user, method, key, body=b"", query="", conditions=None, sent_bytes=None):
        token, path, stamp = self._tokens[user], f"/check/{key}", time.strftime("%Y%m%dT%H%M%SZ", time.gmtime())
        headers = {"host": self._host, "x-amz-content-sha256": "UNSIGNED-PAYLOAD", "x-amz-date": stamp}
        names, scope = ";".join(headers), f"{stamp[:8]}/here/s3/aws4_request"
        lines = [method, path, query, *(f"{name}:{value}" for name, value in headers.items()), "", names, "UNSIGNED-PAYLOAD"]
        digest = hashlib.sha256("\n".join(lines).encode()).hexdigest()
        signature = f"AWS4{token['secret_key']}".encode()
        for part in *scope.split("/"), f"AWS4-HMAC-SHA256\n{stamp}\n{scope}\n{digest}":
            signature = hmac.digest(signature, part.encode(), "sha256")
        credential = f"Credential={token['access_key']}/{scope}, SignedHeaders={names}, Signature={signature.hex()}"
        headers |= {"authorization": f"AWS4-HMAC-SHA256 {credential}", "content-length": str(len(body)), **(conditions or {})}
        return self._request(method, f"{path}?{query}" if query else path, body[:sent_bytes], headers, sent_bytes is not None)

    def by_link(self, user, key):
        return self.get(self._tokens[user]["link"] + key)

    def get(self, url):
        """Asks this machine's gateway, whichever one the link names."""
        return self._request("GET", urllib.parse.urlsplit(url).path, None, {}, False)[0]

    def _request(self, method, target, body, headers, hangs_up):
        with contextlib.closing(http.client.HTTPConnection(self._host, timeout=90)) as connection:
            connection.request(method, target, body, headers)
            if hangs_up:
                raise Refused("abandoned")
            response = connection.getresponse()
            data = response.read()
        if response.status != 200 or (method == "POST" and b"<Error>" in data):
            raise Refused(response.status, data[:300])
        return data, response.headers["etag"]


@contextlib.contextmanager
def account(name):
    """Makes this thread, and no other, use files as that account."""
    entry = pwd.getpwnam(name)
    LIBC.setfsgid(entry.pw_gid)
    LIBC.setfsuid(entry.pw_uid)
    try:
        yield
    finally:
        LIBC.setfsuid(0)
        LIBC.setfsgid(0)
