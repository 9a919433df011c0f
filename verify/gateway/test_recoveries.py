"""New secrets, a restore and a rollback end every key and link, though the gateway runs on and remembers them."""

import shutil
from collections.abc import Iterator
from pathlib import Path

import pytest

from rig import MIB, Cluster, User, eventually, fetch, read_reply, send_head

NAMENODES, DATANODES = ["nn1", "nn2", "nn3"], ["dn1", "dn2", "dn3"]


@pytest.fixture
def cluster(tmp_path: Path) -> Iterator[Cluster]:
    """These tests cannot share one."""
    cluster = Cluster(tmp_path / "cluster")
    yield cluster
    cluster.command("down")


@pytest.fixture
def links(ada: User, bucket: str) -> list[str]:
    ada.s3.put_object(Bucket=bucket, Key="x", Body=b"x")
    links = [ada.share(f"/{bucket}", *flags) + "x" for flags in [[], ["--pinned"]]]
    assert [fetch(link).body for link in links] == [b"x"] * 2
    return links


def for_each(cluster: Cluster, verb: str, nodes: list[str]) -> None:
    for node in nodes:
        cluster.command(verb, node)


def check_ended(ada: User, links: list[str]) -> None:
    assert [ada.send(method, f"/{ada.name}/x", body=b"").code for method in ["GET", "PUT"]] == ["InvalidAccessKeyId"] * 2
    assert [fetch(link).code for link in links] == ["AccessDenied"] * 2


def test_new_secrets(cluster: Cluster, ada: User, bucket: str, links: list[str]) -> None:
    url = f"{ada.endpoint}/{bucket}/x"
    upload = send_head("PUT", url, ada.sign("PUT", url, {"Content-Length": "2"}) | {"Expect": "100-continue"})
    assert upload.recv(100).startswith(b"HTTP/1.1 100")
    cluster.admin.pactfs("node", "rewrite", "--dir", cluster.folder, "--new-secrets")
    for_each(cluster, "kill", NAMENODES + DATANODES)
    for_each(cluster, "start", NAMENODES + DATANODES)
    cluster.command("up")
    upload.sendall(b"no")
    assert read_reply(upload).status != 200
    check_ended(ada, links)
    assert User(ada.name, ada.file).read(bucket, "x") == b"x"


def test_a_restore(cluster: Cluster, ada: User, bucket: str, links: list[str], tmp_path: Path) -> None:
    cluster.admin.pactfs("admin", "backup", tmp_path / "backup")
    for_each(cluster, "kill", NAMENODES)
    for node in NAMENODES:
        shutil.rmtree(cluster.folder / node)
    for_each(cluster, "start", NAMENODES)
    for words in [str(tmp_path / "backup"), "--finish"]:
        cluster.admin.pactfs("admin", "restore", words)
        check_ended(ada, links)
    assert User(ada.name, ada.file).read(bucket, "x") == b"x"


def test_a_rollback(cluster: Cluster, ada: User, bucket: str, links: list[str], tmp_path: Path) -> None:
    for_each(cluster, "kill", NAMENODES)
    for node in NAMENODES:
        shutil.copytree(cluster.folder / node, tmp_path / node)
    cluster.command("up")
    # A client tells the datanodes of a commit that stores a block.
    ada.put(f"/{bucket}/lost", bytes(range(256)) * (MIB // 256))
    for_each(cluster, "kill", NAMENODES)
    for node in NAMENODES:
        shutil.rmtree(cluster.folder / node)
        shutil.move(tmp_path / node, cluster.folder)
    for_each(cluster, "start", NAMENODES)
    eventually(lambda: fetch(links[0]).code == "AccessDenied")
    check_ended(ada, links)
    cluster.admin.pactfs("admin", "accept-rollback", "--yes")
    check_ended(ada, links)
    assert User(ada.name, ada.file).read(bucket, "x") == b"x"
