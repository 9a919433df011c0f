"""What would do something other than what was asked is refused."""

import fsspec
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


def test_nothing_is_removed_or_moved_by_a_path_that_ends_in_a_dot(cluster, client, home):
    spec = fsspec.filesystem("pactfs", cluster=cluster.file)
    client.put(f"{home}/d/f", b"precious")
    client.mkdir(f"{home}/e")
    for dotted in f"{home}/d/.", f"{home}/d/./":
        for call, arguments, options in [
            (client.remove, [dotted], {"recursive": True}),
            (client.rename, [dotted, f"{home}/moved"], {}),
            (spec.rm, [dotted], {"recursive": True}),
            (spec.rm, [[dotted]], {"recursive": True}),
            (spec.rm, [dotted], {"recursive": True, "maxdepth": 2}),
            (spec.mv, [dotted, f"{home}/new/moved"], {}),
            (spec.mv, [dotted, f"{home}/e"], {"recursive": True}),
        ]:
            with pytest.raises(errors.Error, match="by its own name"):
                call(*arguments, **options)
    assert [client.listdir(home), client.listdir(f"{home}/d")] == [["d", "e"], ["f"]]
