import gzip
import io
import random
import zipfile

import pytest

import pactfs


@pytest.mark.parametrize("buffering", [-1, 0, 5000])
@pytest.mark.parametrize("mode", ["wb", "w+b", "r+b", "rb"])
def test_random_use_matches_a_local_file(client, home, tmp_path, mode, buffering):
    chance = random.Random(f"{mode}{buffering}")
    start = chance.randbytes(200_000)
    client.put(f"{home}/f", start)
    (tmp_path / "f").write_bytes(start)
    with client.open(f"{home}/f", mode, buffering=buffering) as ours, open(tmp_path / "f", mode, buffering=0) as local:
        for _ in range(80):
            size = chance.choice([1, 100, 70_000, 300_000])
            calls = [("seek", chance.randrange(400_000)), ("seek", 0, io.SEEK_END), ("seek", 7, io.SEEK_CUR), ("tell",)]
            calls += [("read", size)] * 3 * local.readable()
            calls += ([("write", chance.randbytes(size))] * 5 + [("truncate", size)]) * local.writable()
            name, *args = chance.choice(calls)
            assert getattr(ours, name)(*args) == getattr(local, name)(*args), name
    assert client.read(f"{home}/f") == (tmp_path / "f").read_bytes()


@pytest.mark.parametrize("options", [dict(mode="w"), dict(mode="r+"), dict(mode="ab"), dict(mode="wb", buffering=0)])
def test_a_file_appears_when_it_closes_and_never_after_an_exception(client, home, options):
    client.put(f"{home}/f", b"old")
    data = b"x" * 3_000_000 if "b" in options["mode"] else "x" * 3_000_000
    with pytest.raises(ZeroDivisionError), client.open(f"{home}/f", **options) as file:
        file.write(data)
        file.flush()
        1 / 0
    del file
    with client.open(f"{home}/f", **options) as file:
        file.write(data)
        file.flush()
        assert client.read(f"{home}/f") == b"old"
    assert client.read(f"{home}/f") == b"old" * ("a" in options["mode"]) + b"x" * 3_000_000


@pytest.mark.parametrize("mode", ["w", "r+", "wb", "r+b"])
def test_a_close_that_is_interrupted_in_its_last_write_publishes_nothing(client, home, mode):
    def interrupt(_):
        raise KeyboardInterrupt

    client.put(f"{home}/f", b"old")
    data = b"new" if "b" in mode else "new"
    with pytest.raises(KeyboardInterrupt), client.open(f"{home}/f", mode) as file:
        file.write(data)
        file.flush()
        file.write(data)
        getattr(file, "buffer", file).raw.write = interrupt
    assert client.read(f"{home}/f") == b"old"


def test_a_reader_keeps_the_file_as_it_was_opened(client, home):
    client.put(f"{home}/f", b"old\nlines\n")
    with client.open(f"{home}/f") as file:
        client.remove(f"{home}/f")
        assert list(file) == ["old\n", "lines\n"]


def test_writers_of_one_file_do_not_conflict_unless_they_read(client, home):
    first, second = (client.open(f"{home}/log", "a") for _ in range(2))
    first.write("1"), second.write("2")
    second.close(), first.close()
    assert client.read(f"{home}/log") == b"21"

    with pytest.raises(pactfs.Conflict), client.open(f"{home}/log", "a+") as file:
        file.write("3")
        client.append(f"{home}/log", b"4")
    assert client.read(f"{home}/log") == b"214"


def test_a_commit_refuses_files_left_open_and_an_abort_drops_them(client, home):
    with pytest.raises(pactfs.errors.Invalid, match="kept is still open"), client.transaction() as txn:
        kept = txn.open(f"{home}/kept", "w")
        kept.write("buffered")
    assert client.outcome(txn.id) == "aborted"
    with client.transaction() as txn:
        dropped = txn.open(f"{home}/dropped", "w")
        dropped.write("buffered")
        txn.abort()
    assert kept.closed and dropped.closed
    for file in kept, dropped:
        with pytest.raises(pactfs.errors.Invalid, match="discarded"):
            file.close()
    assert client.listdir(home) == []


def test_opening_fails_early_and_changes_nothing(client, home):
    client.put(f"{home}/f", b"kept")
    for kind, path, mode, options in [
        (FileNotFoundError, "missing", "r", {}),
        (FileNotFoundError, "missing", "r+", {}),
        (FileNotFoundError, "missing/f", "w", {}),
        (FileExistsError, "f", "x", {}),
        (IsADirectoryError, "", "r", {}),
        (ValueError, "f", "rw", {}),
        (LookupError, "f", "w", {"encoding": "no such"}),
    ]:
        with pytest.raises(kind):
            client.open(f"{home}/{path}", mode, **options)
    assert (client.listdir(home), client.read(f"{home}/f")) == (["f"], b"kept")


def test_the_standard_library_takes_them_for_files(client, home):
    with client.open(f"{home}/deep/a.zip", "wb", parents=True) as file, zipfile.ZipFile(file, "w") as archive:
        archive.writestr("inner.gz", gzip.compress(b"ACGT" * 100_000))
    with client.open(f"{home}/deep/a.zip", "rb") as file:
        assert gzip.open(zipfile.ZipFile(file).open("inner.gz")).read() == b"ACGT" * 100_000


def test_a_close_that_returns_has_saved_the_file(client, home):
    doubtful = client.open(f"{home}/doubtful", "w")
    txn = client.transaction()
    with txn.open(f"{home}/committed", "w") as file:
        file.write("whole")
    try:
        1 / 0
    except ZeroDivisionError:
        with pytest.raises(ZeroDivisionError):
            doubtful.close()
        txn.commit()
        report = client.open(f"{home}/report", "w")
        report.write("it failed")
        report.close()
    assert client.listdir(home) == ["committed", "report"]


def test_two_transactions_that_patch_different_parts_of_a_file_both_commit(client, home):
    client.put(f"{home}/f", b"....")
    with client.transaction() as first, client.transaction() as second:
        for txn, offset in (first, -4), (second, -1):
            assert txn.exists(f"{home}/f") and txn.filesystem().isfile(f"{home}/f")
            with txn.open(f"{home}/f", "r+b", buffering=0) as file:
                file.seek(offset, 2)
                file.write(b"x")
    assert client.read(f"{home}/f") == b"x..x"


@pytest.mark.parametrize("name", ["folder/f", "link", "chain", "door/far"])
@pytest.mark.parametrize(("mode", "buffering"), [("r+b", -1), ("r+b", 0), ("rb", 0)])
def test_opening_a_file_does_not_conflict_with_a_change_of_its_size(client, home, name, mode, buffering):
    client.put(f"{home}/folder/f", b"....")
    client.mkdir(f"{home}/folder/inner")
    links = {"link": f"{home}/folder/f", "chain": "door/far", "door": "folder/inner", "folder/inner/far": "../f"}
    for link, target in links.items():
        client.symlink(target, f"{home}/{link}")
    with client.transaction() as txn:
        with txn.open(f"{home}/{name}", mode, buffering=buffering) as file:
            file.seek(1)
            if file.writable():
                file.write(b"x")
            else:
                assert file.read(1) == b"."
                txn.write(f"{home}/folder/f", 1, b"x")
        client.append(f"{home}/folder/f", b"more")
    assert client.read(f"{home}/folder/f") == b".x..more"


@pytest.mark.parametrize("look", [lambda file: file.seek(0, 2), lambda file: file.read(), lambda file: file.read(5)])
@pytest.mark.parametrize("mode", ["rb", "r+b"])
def test_finding_an_open_files_end_conflicts_with_a_change_of_its_size(client, home, mode, look):
    client.put(f"{home}/f", b"....")
    with pytest.raises(pactfs.Conflict), client.transaction() as txn:
        with txn.open(f"{home}/f", mode, buffering=0) as file:
            look(file)
        txn.put(f"{home}/result", b"")
        client.append(f"{home}/f", b"more")
