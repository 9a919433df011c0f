"""What would do something other than what was asked is refused."""

import pytest

import pactfs
from pactfs import errors


def test_a_path_with_a_final_slash_is_never_a_file(client, home):
    client.put(f"{home}/a", b"a")
    for call in client.rename, client.copy, client.link:
        with pytest.raises(NotADirectoryError):
            call(f"{home}/a", f"{home}/done/")
    with pytest.raises(NotADirectoryError):
        client.put(f"{home}/done/", b"b")
    with pytest.raises(NotADirectoryError), client.open(f"{home}/done/", "wb", parents=True) as file:
        file.write(b"b")
    assert client.listdir(f"{home}/") == ["a"]


def test_a_snapshot_cannot_be_made_inside_a_transaction(client, home):
    with client.transaction() as txn, pytest.raises(errors.Error, match="inside a transaction"):
        txn.create_snapshot(home[1:])


def test_a_joined_client_starts_no_job(cluster, home, monkeypatch):
    monkeypatch.setenv("PACTFS_TXN", "/nowhere")
    monkeypatch.setenv("PACTFS_CLUSTER", str(cluster.file))
    spec = {"name": home[1:], "input": [home], "output": f"{home}/out", "map": {"command": "cat"}}
    with pytest.raises(errors.Error, match="joined a transaction"):
        pactfs.connect().jobs.submit(spec)
