"""A local cluster with a gateway, its users, and ways to call it: by boto3, or byte by byte."""

import http.client
import json
import os
import re
import socket
import ssl
import subprocess
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import boto3
from botocore.auth import SigV4Auth
from botocore.awsrequest import AWSRequest
from botocore.config import Config
from botocore.credentials import Credentials
from botocore.exceptions import ClientError

PROGRAM = os.path.abspath(os.environ["PACTFS_PROGRAM"])
PATIENCE_S = 120
MIB = 1 << 20


def run(*words: str | Path, stdin: bytes = b"", **more: Any) -> bytes:
    done = subprocess.run(words, input=stdin, capture_output=True, timeout=PATIENCE_S, **more)
    assert done.returncode == 0, f"{words}: {done.stderr.decode(errors='replace')}"
    return bytes(done.stdout)


def eventually(is_true: Callable[[], object]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while not is_true():
        assert time.monotonic() < deadline
        time.sleep(0.1)


def refusal(call: Callable[..., object], **arguments: object) -> str:
    """The S3 error with which a call of boto3's fails."""
    try:
        call(**arguments)
    except ClientError as error:
        return str(error.response["Error"]["Code"])
    raise AssertionError("it was not refused")


@dataclass
class Reply:
    status: int
    headers: dict[str, str]
    body: bytes

    @property
    def code(self) -> str:
        return "".join(re.findall("<Code>(.*)</Code>", self.body.decode()))


def send_head(method: str, url: str, headers: dict[str, str], version: str = "1.1") -> socket.socket:
    """Nothing tidies the URL, as a library would. Certificates are the tests' own."""
    parts = urlsplit(url)
    connection = socket.create_connection((parts.hostname, parts.port), PATIENCE_S)
    if parts.scheme == "https":
        connection = ssl._create_unverified_context().wrap_socket(connection)
    lines = [f"{method} {url.split(parts.netloc, 1)[1]} HTTP/{version}", f"Host: {parts.netloc}"]
    connection.sendall("\r\n".join([*lines, *(f"{name}: {value}" for name, value in headers.items()), "", ""]).encode())
    return connection


def begin_reply(connection: socket.socket, method: str = "GET") -> http.client.HTTPResponse:
    response = http.client.HTTPResponse(connection, method=method)
    response.begin()
    return response


def read_reply(connection: socket.socket, method: str = "GET") -> Reply:
    with connection:
        response = begin_reply(connection, method)
        return Reply(response.status, {name.lower(): value for name, value in response.getheaders()}, response.read())


def fetch(url: str, method: str = "GET", headers: dict[str, str] | None = None, body: bytes | None = None) -> Reply:
    connection = send_head(method, url, ({} if body is None else {"Content-Length": str(len(body))}) | (headers or {}))
    connection.sendall(body or b"")
    return read_reply(connection, method)


class User:
    def __init__(self, name: str, file: Path, lasts: str = "1h") -> None:
        self.name, self.file = name, file
        self.key = self.json("s3-key", "add", "--for", lasts)
        self.endpoint: str = self.key["endpoint"]
        self.s3 = self.client()

    def pactfs(self, *words: str | Path, stdin: bytes = b"") -> bytes:
        return run(PROGRAM, *words, stdin=stdin, env=os.environ | {"PACTFS_CLUSTER": str(self.file)})

    def json(self, *words: str | Path) -> Any:
        return json.loads(self.pactfs(*words, "--json"))

    def put(self, path: str, content: bytes) -> None:
        self.pactfs("put", "-", path, stdin=content)

    def share(self, path: str, *flags: str) -> str:
        return str(self.json("share", "add", path, *flags)["url"])

    def client(self, endpoint: str | None = None, verify: Path | None = None, **settings: object) -> Any:
        """With no `settings` it has boto3's defaults."""
        keys = {"aws_access_key_id": self.key["access_key"], "aws_secret_access_key": self.key["secret_key"]}
        more = {"config": Config(**settings)} if settings else {}
        return boto3.client("s3", endpoint_url=endpoint or self.endpoint, verify=verify and str(verify), **keys, **more)

    def environment(self) -> dict[str, str]:
        keys = {"AWS_ACCESS_KEY_ID": self.key["access_key"], "AWS_SECRET_ACCESS_KEY": self.key["secret_key"]}
        return os.environ | keys | {"AWS_ENDPOINT_URL": self.endpoint}

    def sign(self, method: str, url: str, headers: dict[str, str]) -> dict[str, str]:
        request = AWSRequest(method, url, {"X-Amz-Content-SHA256": "UNSIGNED-PAYLOAD"} | headers)
        signer = SigV4Auth(Credentials(self.key["access_key"], self.key["secret_key"]), "s3", "us-east-1")
        signer._normalize_url_path = lambda path: path
        signer.add_auth(request)
        return dict(request.headers)

    def send(self, method: str, path: str, headers: dict[str, str] | None = None, body: bytes | None = None) -> Reply:
        return fetch(self.endpoint + path, method, self.sign(method, self.endpoint + path, headers or {}), body)

    def read(self, bucket: str, key: str) -> bytes:
        return bytes(self.s3.get_object(Bucket=bucket, Key=key)["Body"].read())

    def keys(self, bucket: str) -> list[str]:
        pages = self.s3.get_paginator("list_objects_v2").paginate(Bucket=bucket)
        return [item["Key"] for page in pages for item in page.get("Contents", [])]


class Cluster:
    def __init__(self, folder: Path) -> None:
        self.folder, self.count = folder, 0
        self.command("up", "--gateway", "--schedulers", "1", "--workers", "1", "--slots", "2", "--datanodes", "3")
        self.admin = User("admin", folder / "client.toml")
        self.certificate, self.private_key = folder / "certificate.pem", folder / "key.pem"
        names = ["-subj", "/CN=127.0.0.1", "-addext", "subjectAltName=IP:127.0.0.1"]
        files = ["-out", str(self.certificate), "-keyout", str(self.private_key)]
        run("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *names, *files)

    def command(self, verb: str, *words: str) -> None:
        run(PROGRAM, "cluster", verb, "--dir", self.folder, *words)

    def add_user(self, name: str, *groups: str) -> User:
        self.count += 1
        name, file = f"{name}{self.count}", self.folder / f"{name}{self.count}.toml"
        self.admin.pactfs("user", "add", name, *(f"--group={group}" for group in groups), "--out", file)
        return User(name, file)

    @contextmanager
    def another_gateway(self, *flags: str, with_tls: bool = False) -> Iterator[tuple[str, subprocess.Popen[bytes]]]:
        """Gives its URL and its process. Its name sorts after gw1, which new links therefore go on naming."""
        self.count += 1
        name = f"other{self.count}"
        self.admin.pactfs("node", "add", "--dir", self.folder, "gateway", name)
        tls = ["--tls-cert", str(self.certificate), "--tls-key", str(self.private_key)] if with_tls else []
        command = [PROGRAM, "gateway", "--config", f"{self.folder}/nodes/{name}.toml", "--listen", "127.0.0.1:0", *tls, *flags]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as process:
            try:
                assert process.stdout
                yield process.stdout.readline().decode().split()[-1], process
            finally:
                process.kill()
                self.admin.pactfs("node", "remove", "--dir", self.folder, name)
