"""The requests that `--gateways` adds: objects that are replaced by compare-and-swap, and read by S3 and through links.

Every write names the object that it replaces, its *parent*, so the writes of one key must form a chain. Most go through a
gateway, with a condition. The others are transactions, which read the object first.
"""

import itertools
import ssl
import zlib
from random import Random
from typing import Any
from urllib.parse import urlsplit

import content
from content import HEADER_BYTES
from load.s3 import Endpoint, Reply
from record import now

WRITERS, PART_BYTES = 4, 5 << 20
TRIES_PER_KEY, KEYS_KEPT = 60, 3


class Objects:
    def __init__(self, load: Any, gateways: Any) -> None:
        self._load, self._gateways, self._tokens = load, gateways, itertools.count(1)
        self._tries, self._endpoints = 0, []

    def workloads(self) -> list[tuple]:
        return [(self._swap,)] * WRITERS + [(self._share,), (self._gateways.disturb, self._load)]

    def build(self) -> None:
        self._load.insist("mkdir", path=f"{self._load.root}/objects", parents=True)
        self._gateways.start(self._load)
        tls = ssl.create_default_context(cafile=self._gateways.certificate)
        self._endpoints = [Endpoint(address, tls) for address in self._gateways.addresses]
        self._renew_key()

    def _renew_key(self) -> None:
        while not (key := self._load.observer.program.report("s3-key", "add", "--for", "365d")):
            self._load.rest(0.5)
        for endpoint in self._endpoints:
            endpoint.key = key

    def _path(self, tries: int) -> str:
        return f"{self._load.root}/objects/{tries // TRIES_PER_KEY}"

    def _swap(self, draw: Random) -> None:
        self._load.rest(draw.uniform(0, 0.4))
        token = self._tries = next(self._tokens)
        path = self._path(token)
        if token % TRIES_PER_KEY == 0 and token >= KEYS_KEPT * TRIES_PER_KEY:
            self._retire(self._path(token - KEYS_KEPT * TRIES_PER_KEY))
        if draw.random() < 0.15:
            return self._swap_in_transaction(draw, path, token)
        # Parts go first, or else a rival would nearly always win meanwhile.
        data = content.s3_object(token)
        upload = self._upload_parts(draw, path, data) if len(data) > PART_BYTES else None
        start, found = now(), draw.choice(self._endpoints).call("GET", path, {}, {})
        parent = self._note_read(path, "s3", start, found)
        if found.error == "ExpiredToken":  # The coordinator's clock has jumped.
            self._renew_key()
        if found.status == 200 and found.is_whole or found.error == "NoSuchKey":
            condition = {"if-match": found.etag} if found.status == 200 else {"if-none-match": "*"}
            self._load.rest(draw.choice([0, 0, 0.2]))
            self._put(draw, path, token, parent, condition, upload)
        if upload:
            draw.choice(self._endpoints).call("DELETE", path, upload[0], {})

    def _put(self, draw: Random, path: str, token: int, parent: int | None, condition: dict, upload: tuple | None) -> None:
        start, data, endpoint = now(), content.s3_object(token), draw.choice(self._endpoints)
        if upload:
            way, reply = "parts", endpoint.call("POST", path, upload[0], condition, upload[1])
        elif draw.random() < 0.08:
            way, reply = "cut", endpoint.call("PUT", path, {}, condition, data, draw.randrange(len(data)))
        else:
            way, reply = "put", endpoint.call("PUT", path, {}, condition, data)
        is_unknown = not reply.is_whole or reply.error == "InternalError"
        result = "cut" if way == "cut" else "unknown" if is_unknown else reply.error or {200: "stored"}.get(reply.status, "odd")
        self._note_write(path, way, start, token, parent, result, reply.has_hung)

    def _upload_parts(self, draw: Random, path: str, data: bytes) -> tuple[dict, bytes] | None:
        """Each request goes to either gateway. Gives the query and the body that complete the upload."""
        if not (upload := draw.choice(self._endpoints).call("POST", path, dict(uploads=""), {}).element("UploadId")):
            return None
        query, listed = dict(uploadId=upload), ""
        for number, part in enumerate([data[:PART_BYTES], data[PART_BYTES:]], 1):
            reply = draw.choice(self._endpoints).call("PUT", path, query | dict(partNumber=number), {}, part)
            if reply.status != 200:
                return None
            listed += f"<Part><PartNumber>{number}</PartNumber><ETag>{reply.etag}</ETag></Part>"
        return query, f"<CompleteMultipartUpload>{listed}</CompleteMultipartUpload>".encode()

    def _swap_in_transaction(self, draw: Random, path: str, token: int) -> None:
        """It overwrites the object in place, as no gateway does."""
        batch, txn, start, data = self._load.observer.batch(), f"object-{token}", now(), content.s3_object(token)
        if batch.call("begin", txn=txn)["ok"] and (found := batch.call("read", txn=txn, path=path))["ok"]:
            parent = self._note_read(path, "transaction", start, Reply(200, None, found["data"], True))
            steps: list[dict] = [dict(op="write", offset=0, data=data), dict(op="truncate", size=len(data))]
            self._load.rest(draw.choice([0, 0.05]))
            if all(batch.call(txn=txn, path=path, **step)["ok"] for step in steps):
                start, error = now(), batch.call("commit", txn=txn).get("error")
                result = "stored" if not error else "unknown" if error in ("unknown", "gone", "hung") else "aborted"
                return self._note_write(path, "transaction", start, token, parent, result, error == "hung")
        batch.call("abort", txn=txn)

    def _share(self, draw: Random) -> None:
        """Reads the busiest key through a link for some seconds, and tries again once that is revoked."""
        self._load.rest(draw.uniform(0, 2))
        program, path, is_pinned, made_from = self._load.observer.program, self._path(self._tries), draw.random() < 0.6, now()
        folder, _, name = path.rpartition("/")
        if not (link := program.report("share", "add", folder, *["--pinned"] * is_pinned)):
            return
        made = dict(link=link["id"], made=[made_from, now()] if is_pinned else None)

        def read(**facts: Any) -> None:
            start = now()
            reply = draw.choice(self._endpoints).send("GET", urlsplit(link["url"]).path + name, {})
            self._note_read(path, "link", start, reply, **made, **facts)

        for _ in range(6 * bool(link["url"])):
            self._load.rest(draw.uniform(0, 2))
            read()
        if program.run("share", "revoke", link["id"])[0] == 0 and link["url"]:
            read(revoked=True)

    def _retire(self, path: str) -> None:
        """Reads a key that few can still be writing, and removes it."""
        start, found = now(), self._load.insist("read", path=path)
        self._note_read(path, "transaction", start, Reply(200 if found["ok"] else 404, None, found.get("data", b""), True))
        self._load.recorder.add("object_retired", path=path)
        self._load.remove(path)

    def _note_read(self, path: str, way: str, start: float, reply: Reply, **facts: Any) -> int | None:
        """Returns the object's token."""
        body, said = (reply.body, "") if reply.status == 200 else (b"", reply.body[:300].decode(errors="replace"))
        header = body[:HEADER_BYTES].strip() if len(body) >= HEADER_BYTES else b""
        token = int(header) if header.isdigit() else None
        got = dict(status=reply.status, said=said, token=token, size=len(body), crc=zlib.crc32(body), whole=reply.is_whole)
        self._load.recorder.add("object_read", path=path, way=way, start=start, hung=reply.has_hung, **got, **facts)
        return token

    def _note_write(self, path: str, way: str, start: float, token: int, parent: int | None, result: str, hung: bool) -> None:
        told = dict(token=token, parent=parent, result=result, hung=hung)
        self._load.recorder.add("object_write", path=path, way=way, start=start, **told)
