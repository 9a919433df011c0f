import multiprocessing
import pickle
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor

import pytest

import pactfs
from pactfs import errors


def test_changes_appear_together_or_not_at_all(client, home):
    with client.transaction() as txn:
        txn.put(f"{home}/a", b"1")
        txn.copy(f"{home}/a", f"{home}/b")
        assert (txn.listdir(home), client.listdir(home)) == (["a", "b"], [])
    assert client.outcome(txn.id) == "committed"

    with pytest.raises(ZeroDivisionError), client.transaction() as txn:
        txn.remove(f"{home}/a")
        1 / 0
    assert client.outcome(txn.id) == "aborted"
    with pytest.raises(errors.Expired):
        txn.commit()
    assert client.listdir(home) == ["a", "b"]


def test_a_stale_read_conflicts(client, home):
    client.put(f"{home}/a", b"1")
    with pytest.raises(pactfs.Conflict), client.transaction() as txn:
        txn.put(f"{home}/b", txn.read(f"{home}/a"))
        client.put(f"{home}/a", b"2")
    assert not client.exists(f"{home}/b")


def test_transact_loses_no_update_among_threads(client, home):
    def count(txn):
        number = int(txn.read(f"{home}/n")) + 1
        txn.put(f"{home}/n", b"%d" % number)
        return number

    client.put(f"{home}/n", b"0")
    with ThreadPoolExecutor(4) as pool:
        assert sorted(pool.map(lambda _: client.transact(count), range(40))) == list(range(1, 41))


def test_transact_gives_up_and_never_repeats_a_commit(client, home):
    def lose(txn):
        runs.append(txn.read(f"{home}/a"))
        txn.put(f"{home}/b", b"")
        client.append(f"{home}/a", b"x")

    def commit_and_raise(txn):
        runs.append(txn.commit())
        raise pactfs.Conflict()

    client.put(f"{home}/a", b"")
    for work, expected in [(lose, 3), (commit_and_raise, 1)]:
        runs = []
        with pytest.raises(pactfs.Conflict):
            client.transact(work, retries=2)
        assert len(runs) == expected


def test_a_transaction_and_its_open_file_survive_a_failover(own_cluster):
    with pactfs.connect(own_cluster.file, timeout=120) as client:
        with client.transaction() as txn, txn.open("/big", "wb") as file:
            txn.put("/small", b"before")
            file.write(b"a" * 3_000_000)
            own_cluster.kill(own_cluster.json("status")["coordinator"])
            file.write(b"b" * 3_000_000)
        assert client.read("/small") == b"before"
        assert client.read("/big") == b"a" * 3_000_000 + b"b" * 3_000_000


def test_names_attributes_and_snapshots(client, home):
    client.write(f"{home}/a", 2, bytearray(b"xy"))
    client.create_snapshot(home[1:])
    client.truncate(f"{home}/a", 3)
    client.link(f"{home}/a", f"{home}/hard")
    client.symlink("a", f"{home}/soft")
    client.chmod(f"{home}/a", 0o600)
    client.chown(f"{home}/a", group="genomics")
    stat = client.stat(f"{home}/soft")
    assert (stat.kind, stat.size, stat.mode, stat.group) == ("file", 3, 0o600, "genomics")
    assert client.scandir(home)["soft"].target == "a"
    assert client.read(f"{home}/hard", 1, 100) == b"\0x"
    assert client.at(home[1:]).read(f"{home}/a") == b"\0\0xy"
    client.delete_snapshot(home[1:])


def test_errors_are_pythons_own_and_say_what_to_do(cluster, client, home, monkeypatch):
    client.put(f"{home}/a", b"")
    for kind, call in [
        (FileNotFoundError, lambda: client.read(f"{home}/missing")),
        (FileExistsError, lambda: client.mkdir(home)),
        (IsADirectoryError, lambda: client.read(home)),
        (NotADirectoryError, lambda: client.listdir(f"{home}/a")),
        (errors.NotEmpty, lambda: client.remove(home)),
        (PermissionError, lambda: pactfs.connect(cluster.add_user("eve")).put(f"{home}/a", b"")),
        (ValueError, lambda: client.stat("relative")),
    ]:
        with pytest.raises(kind) as raised:
            call()
        copy = pickle.loads(pickle.dumps(raised.value))
        assert isinstance(copy, pactfs.Error) and (copy.errno, str(copy)) == (raised.value.errno, str(raised.value))
    monkeypatch.delenv("PACTFS_CLUSTER")
    with pytest.raises(pactfs.Error, match="set PACTFS_CLUSTER"):
        pactfs.connect()


def test_a_stopped_cluster_times_out_and_ctrl_c_is_heard(own_cluster):
    own_cluster.run("cluster", "down", "--dir", own_cluster.folder)
    with pytest.raises(errors.Unavailable):
        pactfs.connect(own_cluster.file, timeout=0.2).listdir("/")
    # A suite that was started in the background has Ctrl-C ignored, and Python would leave it so.
    script = "import pactfs, signal; signal.signal(signal.SIGINT, signal.default_int_handler)\n"
    script += f"fs = pactfs.connect({own_cluster.file!r}, timeout=1e6); print(flush=True); fs.listdir('/')"
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        process.stdout.readline()
        process.send_signal(signal.SIGINT)
        try:
            assert b"KeyboardInterrupt" in process.communicate(timeout=120)[1]
        finally:
            process.kill()


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_a_forked_child_connects_anew_and_leaves_its_parent_alone(client, home):
    def child():
        with pytest.raises(errors.Invalid, match="fork"):
            txn.listdir(home)
        client.close()
        pactfs.connect().put(f"{home}/child", b"")

    with client.transaction() as txn:
        txn.put(f"{home}/parent", b"")
        process = multiprocessing.get_context("fork").Process(target=child)
        process.start()
        process.join()
    assert (process.exitcode, client.listdir(home)) == (0, ["child", "parent"])


JOINER = """
import sys, fsspec, pactfs
fs, home = pactfs.connect(), sys.argv[1]
assert fs.joined
fs.transact(lambda txn: txn.put(f"{home}/a", b"a" * 300_000))
with fs.open(f"{home}/a", "r+b") as file:
    file.write(b"b")
with fsspec.open(f"pactfs://{home}/b", "wb") as file:
    file.write(fs.read(f"{home}/a", 0, 200_000))
assert (fs.listdir(home), pactfs.connect(join=False).listdir(home)) == (["a", "b"], [])
try:
    fs.transaction()
except ValueError:
    print("done")
    sys.exit(int(sys.argv[2]))
"""


def test_it_joins_the_transaction_of_run(cluster, client, home):
    assert cluster.run("run", "--", sys.executable, "-c", JOINER, home, 1, code=1) == "done\n"
    assert client.listdir(home) == []
    assert cluster.run("run", "--", sys.executable, "-c", JOINER, home, 0) == "done\n"
    assert client.read(f"{home}/b") == b"b" + b"a" * 199_999


def test_iterdir_gives_every_page_of_one_snapshot(client, home):
    names = [f"{number:04}" for number in range(4200)]
    with client.transaction() as txn:
        for name in names:
            txn.mkdir(f"{home}/{name}")
    entries = client.iterdir(home)
    first, _ = next(entries)
    client.remove(f"{home}/{names[-1]}")
    assert [first, *(name for name, _ in entries)] == names
    assert dict(client.iterdir(home, prefix="001")) == client.scandir(home, prefix="001")
