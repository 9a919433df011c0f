"""Calls act on the cluster, the transaction and the files that were meant, and hide no error."""

import asyncio
import os
import pickle
import shutil
import sys

import fsspec
import pandas
import pytest
from conftest import PROGRAM

import pactfs
from pactfs import errors


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs", skip_instance_cache=True)


@pytest.fixture
def linked(client, home):
    """`run/inputs` leads to `archive`."""
    client.put(f"{home}/archive/kept.bam", b"precious")
    client.put(f"{home}/run/step/scratch.bam", b"scratch")
    client.symlink("../archive", f"{home}/run/inputs")


@pytest.mark.parametrize(
    "call",
    [
        lambda spec, home: spec.rm(f"{home}/run/**/*.bam"),
        lambda spec, home: spec.rm(f"{home}/run/*/*", recursive=True),
        lambda spec, home: spec.mv(f"{home}/run/**/*.bam", f"{home}/out/"),
        lambda spec, home: spec.rm(spec.find(f"{home}/run")),
    ],
)
def test_a_pattern_passes_through_no_link(client, spec, home, linked, call):
    call(spec, home)
    assert client.exists(f"{home}/archive/kept.bam") and not client.exists(f"{home}/run/step/scratch.bam")


def test_a_link_doubles_no_row(client, spec, home):
    client.put(f"{home}/set/v1/part.parquet", pandas.DataFrame({"depth": [30]}).to_parquet())
    client.symlink("v1", f"{home}/set/latest")
    assert len(pandas.read_parquet(f"{home}/set", filesystem=spec)) == 1
    assert len(pandas.read_parquet(f"{home}/set/latest", filesystem=spec)) == 1


def test_a_copy_takes_what_links_lead_to(client, spec, home, linked, tmp_path):
    client.symlink("../archive/kept.bam", f"{home}/run/one.bam")
    spec.copy(f"{home}/run", f"{home}/deep/copy", recursive=True)
    spec.get(f"{home}/run", str(tmp_path / "copy"), recursive=True)
    for name in "inputs/kept.bam", "one.bam":
        assert client.read(f"{home}/deep/copy/{name}") == (tmp_path / "copy" / name).read_bytes() == b"precious"
    client.symlink("..", f"{home}/run/step/up")
    with pytest.raises(errors.Invalid, match="circle"):
        spec.copy(f"{home}/run", f"{home}/endless", recursive=True)


def test_a_put_leaves_out_no_linked_folder(client, spec, home, tmp_path):
    for name in "archive", "run", "run/empty":
        (tmp_path / name).mkdir()
    (tmp_path / "archive/kept.bam").write_bytes(b"precious")
    (tmp_path / "run/inputs").symlink_to("../archive")
    with pytest.raises(errors.Invalid, match="link"):
        spec.put(str(tmp_path / "run"), f"{home}/run", recursive=True)
    assert client.listdir(home) == []


def test_a_name_that_exists_is_no_pattern(client, spec, home):
    for name in "a1", "a[1]", "b1", "b[1]":
        client.put(f"{home}/{name}", name.encode())
    assert spec.cat(f"{home}/a[1]") == b"a[1]"
    spec.rm(f"{home}/a[1]")
    spec.mv(f"{home}/b[1]", f"{home}/c")
    assert client.listdir(home) == ["a1", "b1", "c"]


def test_a_missing_name_in_a_list_is_an_error(spec, home, linked):
    with pytest.raises(FileNotFoundError):
        spec.copy([f"{home}/archive", f"{home}/missing"], f"{home}/copy/", recursive=True)


def test_a_walk_sees_one_moment(client, spec, home):
    client.mkdir(f"{home}/a")
    client.put(f"{home}/b/f", b"")
    seen = []
    for folder, _, names in spec.walk(home):
        seen += names
        if folder == f"{home}/a":
            client.rename(f"{home}/b/f", f"{home}/a/f")
    assert seen == ["f"]


def test_a_closed_folder_is_an_error_only_where_it_matters(cluster, client, home):
    for name in "open", "shut":
        client.put(f"{home}/{name}/f", b"")
    client.chmod(f"{home}/shut", 0o700)
    spec = fsspec.filesystem("pactfs", cluster=cluster.add_user(f"u{home[-12:]}"))
    with pytest.raises(PermissionError):
        spec.find(home)
    assert spec.find(home, on_error="omit") == spec.glob(f"{home}/o*/f") == [f"{home}/open/f"]


def fail_at(monkeypatch, method, ending):
    """An outage that lasts for one call."""
    real = getattr(pactfs.Files, method)

    def failing(files, path, *args, **options):
        if path.endswith(ending):
            raise errors.Unavailable()
        return real(files, path, *args, **options)

    monkeypatch.setattr(pactfs.Files, method, failing)


@pytest.mark.parametrize(
    "call",
    [
        lambda spec, home: spec.find(home),
        lambda spec, home: spec.find(home, on_error="omit"),
        lambda spec, home: spec.du(home),
        lambda spec, home: spec.glob(f"{home}/**"),
        lambda spec, home: spec.copy(home, f"{home}-copy", recursive=True),
        lambda spec, home: spec.cat([f"{home}/a/f", f"{home}/b/f"], on_error="omit"),
        lambda spec, home: spec.get_mapper(home).getitems(["a/f", "b/f"], on_error="omit"),
        lambda spec, home: spec.get_mapper(home).pop("a/f"),
        lambda spec, home: spec.get_mapper(home).clear(),
    ],
)
def test_an_outage_is_never_a_short_answer(spec, home, monkeypatch, call):
    spec.pipe({f"{home}/a/f": b"", f"{home}/b/f": b""})
    for method, ending in ("scandir", "/b"), ("read", "/b/f"), ("remove", ""):
        fail_at(monkeypatch, method, ending)
    with pytest.raises(errors.Unavailable):
        call(spec, home)


def test_a_glob_reads_only_the_names_that_it_can_match(spec, home, monkeypatch):
    names = ["r", "s0\U0010ffff", "s1", "s10", "s1\U0010ffff", "s2"]
    spec.pipe({f"{home}/{folder}/{name}": b"" for folder in ("old", "run1") for name in names})
    real, seen = pactfs.Files.scandir, []

    def noting(files, path, **options):
        seen.extend(found := real(files, path, **options))
        return found

    monkeypatch.setattr(pactfs.Files, "scandir", noting)
    assert spec.glob(f"{home}/run?/s1*") == [f"{home}/run1/{name}" for name in names[2:5]]
    assert seen == ["run1", *names[2:5]]
    assert spec.glob(f"{home}/**/s2") == [f"{home}/old/s2", f"{home}/run1/s2"]


def test_a_stopped_cluster_is_not_an_empty_tree(own_cluster):
    own_cluster.run("cluster", "down", "--dir", own_cluster.folder)
    with pytest.raises(errors.Unavailable):
        list(fsspec.filesystem("pactfs", cluster=own_cluster.file, timeout=0.2).walk("/"))


def test_a_get_that_fails_leaves_the_local_file(client, spec, home, tmp_path):
    class Failing(fsspec.Callback):
        def relative_update(self, _):
            raise errors.Unavailable()

    client.put(f"{home}/f", b"new")
    (tmp_path / "f").write_bytes(b"old")
    with pytest.raises(errors.Unavailable):
        spec.get_file(f"{home}/f", str(tmp_path / "f"), callback=Failing())
    assert (os.listdir(tmp_path), (tmp_path / "f").read_bytes()) == (["f"], b"old")


def test_a_put_that_creates_replaces_nothing(client, spec, home, tmp_path):
    class Rival(fsspec.Callback):
        def set_size(self, _):
            client.put(f"{home}/f", b"first")

    (tmp_path / "f").write_bytes(b"second")
    with pytest.raises(FileExistsError):
        spec.put_file(str(tmp_path / "f"), f"{home}/f", callback=Rival(), mode="create")
    assert client.read(f"{home}/f") == b"first"


def test_a_range_that_ends_before_it_starts_is_empty(spec, home):
    spec.pipe(f"{home}/f", b"0123456789")
    assert spec.cat_file(f"{home}/f", -2, -3) == b""


def test_a_missing_snapshot_is_not_a_missing_file(client, home):
    spec, files = fsspec.filesystem("pactfs", at=home[1:]), client.at(home[1:])
    for call in spec.exists, spec.find, spec.cat_file, spec.open, files.exists, files.listdir:
        with pytest.raises(errors.Invalid, match="no snapshot"):
            call(home)
    client.create_snapshot(home[1:])
    assert (spec.exists(home), spec.exists(f"{home}/missing")) == (True, False)
    client.delete_snapshot(home[1:])


def test_an_instance_is_for_the_cluster_that_is_named_now(cluster, own_cluster, home, monkeypatch, tmp_path):
    def found():
        return [fsspec.filesystem("pactfs", cluster=it).exists(home) for it in (None, "client.toml")]

    monkeypatch.chdir(tmp_path)
    shutil.copy(cluster.file, "client.toml")
    assert found() == [True, True]
    pickled, client = pickle.dumps(fsspec.filesystem("pactfs")), pactfs.connect()

    monkeypatch.setenv("PACTFS_CLUSTER", own_cluster.file)
    shutil.copy(own_cluster.file, "client.toml")
    assert found() == [False, False]
    with pytest.raises(errors.Invalid, match="another cluster"):
        pickle.loads(pickled)
    monkeypatch.setenv("PACTFS_CLUSTER", "missing.toml")
    client.jobs.list()


NAMING = """
import os, sys, fsspec, pactfs, pytest
other = sys.argv[1]
for call in pactfs.connect, lambda file: fsspec.filesystem("pactfs", cluster=file):
    with pytest.raises(pactfs.errors.Invalid):
        call(other)
assert not pactfs.connect(other, join=False).joined
assert pactfs.connect(os.environ["PACTFS_CLUSTER"]).joined and fsspec.filesystem("pactfs").client.joined
os.environ["PACTFS_CLUSTER"] = other
for call in pactfs.connect, lambda: fsspec.filesystem("pactfs"):
    with pytest.raises(pactfs.errors.Invalid):
        call()
"""


def test_under_run_another_file_is_refused(cluster, home):
    cluster.run("run", "--", sys.executable, "-c", NAMING, cluster.add_user(f"u{home[-12:]}"))


def test_a_transaction_that_no_block_would_end_is_refused_and_swallows_no_write(client, spec, home):
    for start in spec.start_transaction, spec.transaction.start:
        with pytest.raises(errors.Invalid, match="use `with spec.transaction"):
            start()
    spec.pipe(f"{home}/a", b"")
    assert client.listdir(home) == ["a"]
    with spec.transaction:
        spec.pipe(f"{home}/b", b"")
    assert client.listdir(home) == ["a", "b"]


def test_what_cannot_be_part_of_a_transaction_is_refused(spec, home):
    with spec.transaction:
        for send in pickle.dumps, type(spec).to_json:
            with pytest.raises(errors.Invalid, match="another process"):
                send(spec)
    with pytest.raises(errors.Invalid):
        spec.open(f"{home}/f", "wb", autocommit=False)


def test_a_librarys_own_instance_takes_part_in_the_transaction(client, spec, home):
    def as_zarr_does():
        fsspec.filesystem("pactfs", asynchronous=True).pipe(f"{home}/f", b"")

    with spec.transaction:
        asyncio.run(asyncio.to_thread(as_zarr_does))
        assert client.listdir(home) == []
    assert client.listdir(home) == ["f"]


SPLICE = "head -c 1 > /dev/null; echo new | $PACTFS put - $FILE; cat > /dev/null"


def test_cat_under_run_does_not_go_on_in_what_put_has_written(cluster, client, home):
    client.put(f"{home}/f", b"old\n" * (10 << 20))
    script = f"PACTFS={PROGRAM} FILE={home}/f; $PACTFS cat $FILE | {{ {SPLICE}; }}"
    cluster.run("run", "--", "bash", "-o", "pipefail", "-c", script, code=1)
    assert client.read(f"{home}/f", 0, 4) == b"old\n"


def rewrite(files, path, data):
    with files.open(path, "wb") as file:
        file.write(data)


def empty_and_write(files, path, data):
    files.truncate(path, 0)
    files.write(path, 0, data)


@pytest.mark.parametrize("replace", [pactfs.Files.put, rewrite, empty_and_write])
@pytest.mark.parametrize("mode", ["rb", "r+b"])
@pytest.mark.parametrize("is_own", [False, True])
@pytest.mark.parametrize("hole", [0, 32])
def test_a_file_in_a_transaction_never_splices_two_versions(client, home, replace, mode, is_own, hole):
    client.write(f"{home}/f", hole, b"old\n" * 100)
    with client.transaction() as txn, txn.open(f"{home}/f", mode, buffering=16) as file:
        if is_own:
            txn.write(f"{home}/f", hole, b"own\n" * 100)
        assert file.read(hole + 1)[-1:] == b"o"
        replace(txn, f"{home}/f", b"new\n" * 100)
        with pytest.raises(errors.Invalid, match="rewritten"):
            file.read()


def test_a_hole_that_was_read_is_not_spliced_either(client, home):
    client.write(f"{home}/f", 32, b"old\n")
    with client.transaction() as txn, txn.open(f"{home}/f", "rb", buffering=0) as file:
        assert file.read(4) == bytes(4)
        txn.put(f"{home}/f", b"new\n" * 100)
        with pytest.raises(errors.Invalid, match="rewritten"):
            file.read()


def test_nor_does_it_patch_a_version_that_it_has_not_read(client, home):
    client.put(f"{home}/f", b"old")
    with client.transaction() as txn:
        file = txn.open(f"{home}/f", "r+b", buffering=0)
        assert file.read(1) == b"o"
        txn.put(f"{home}/f", b"new")
        with pytest.raises(errors.Invalid, match="rewritten"):
            file.write(b"!")
        assert txn.read(f"{home}/f") == b"new"
        txn.abort()


SPLICER = """
import subprocess, sys, pactfs, pytest
with pactfs.connect().open(sys.argv[2], "rb", buffering=0) as file:
    assert file.read(4) == b"old\\n"
    subprocess.run([sys.argv[1], "put", "-", sys.argv[2]], input=b"new\\n" * 2, check=True)
    with pytest.raises(pactfs.errors.Invalid, match="rewritten"):
        file.read()
"""


def test_nor_does_it_go_on_in_what_another_process_of_its_run_has_put(cluster, client, home):
    client.put(f"{home}/f", b"old\n" * 2)
    cluster.run("run", "--", sys.executable, "-c", SPLICER, PROGRAM, f"{home}/f")


def test_a_file_in_a_transaction_follows_appends_and_its_own_writes(client, home):
    with client.transaction() as txn:
        txn.put(f"{home}/f", b"abc")
        with txn.open(f"{home}/f", "r+b", buffering=0) as file:
            assert file.read(2) == b"ab"
            txn.append(f"{home}/f", b"d")
            file.seek(0), file.write(b"A")
            assert file.read() == b"bcd"
            file.truncate(0), file.seek(0), file.write(b"xy"), file.seek(0)
            assert file.read() == b"xy"


def test_patchers_of_different_ranges_do_not_conflict(client, home):
    client.put(f"{home}/f", b"0123456789")
    with client.transaction() as txn, txn.open(f"{home}/f", "r+b", buffering=0) as file:
        file.seek(4)
        file.write(file.read(2))
        client.write(f"{home}/f", 0, b"ab")
    assert client.read(f"{home}/f") == b"ab23454589"


def test_cat_of_a_tree_gives_its_files(client, spec, home):
    client.put(f"{home}/sub/a", b"reads")
    assert spec.cat(home, recursive=True) == {f"{home}/sub/a": b"reads"}


def test_put_refuses_a_link_to_a_folder_whatever_its_depth(client, spec, home, tmp_path):
    for name in "top", "elsewhere":
        (tmp_path / name).mkdir()
    (tmp_path / "elsewhere/reads").touch()
    (tmp_path / "top/link").symlink_to("../elsewhere")
    with pytest.raises(errors.Invalid, match="link to a folder"):
        spec.put(str(tmp_path / "top"), f"{home}/top", recursive=True, maxdepth=5)
    assert client.listdir(home) == []
