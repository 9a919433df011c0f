"""The faults and interludes that `--harsh` adds: disks that go wrong under a running node, a rack away, a slow link.

Each is of a kind that once lost data or stopped the cluster. The operator in them does only what the runbooks allow.
"""

import base64
import contextlib
import hashlib
import os
import random
import shutil
import tempfile
import threading
import time
import zlib
from pathlib import Path

from load.aftermath import REPAIR_S, is_repaired
from record import now
from rig.cluster import DISK_BYTES, FOREIGN_MARK, RACKS, READS_FAIL, READS_HANG, SYNCS_FAIL
from rig.faults import STORING, Fault, dead
from rig.interludes import administer, fragile_file, idle, time_a_write

HANG_S, AWAY_S, NOTICE_S, OUTGROW_S = 25, 42, 10, 120
STOPS_BEFORE_RENEWAL = 3
COLD_NAMES = 1000
RESERVE_BYTES = DISK_BYTES["namenode"] // 4
# A store is runs of a page of checksums and the 1,024 pages that it covers. A page's first byte is its kind.
PAGE_BYTES, RUN_BYTES, LEAF = 4096, 1025 * 4096, 1
LINK_MBIT, SLOW_BYTES, SLOW_PUT_S = 45, 64 << 20, 180


# What an operator and a service manager do.


@contextlib.contextmanager
def supervised(nodes, excuse, renews=False):
    """The nodes may stop, and are started again. With `renews`, one that keeps stopping gets an empty folder."""
    over = threading.Event()

    def supervise():
        stops = dict.fromkeys(nodes, 0)
        while not over.wait(1):
            for node in (node for node in nodes if not node.is_running()):
                stops[node] += 1
                with dead(node):
                    if renews and stops[node] % STOPS_BEFORE_RENEWAL == 0:
                        node.disk.empty()

    for node in nodes:
        node.excuse = excuse
    supervisor = threading.Thread(target=supervise, daemon=True)
    supervisor.start()
    try:
        yield
    finally:
        over.set()
        supervisor.join()
        for node in nodes:
            node.revive()
            node.excuse = None
            node.start()


def _await_view(scene):
    """Waits until every namenode is a member. The datanodes may never come, if their filesystem has been lost."""
    deadline, count = now() + REPAIR_S, len(scene.cluster.with_role("namenode"))
    while now() < deadline:
        if (status := scene.cluster.status()).get("writable") and len(status["members"]) == count:
            break
        time.sleep(0.2)
    return status


def _make_coordinator(scene, node):
    """By failovers, as far as a few of them will."""
    for _ in range(4):
        leader = _await_view(scene).get("coordinator")
        if leader in (node.name, None):
            return
        with dead(*(it for it in scene.cluster.nodes if it.name == leader)):
            time.sleep(1)


def _passes_fsck(scene):
    return is_repaired(scene.load.program.report("fsck"))


# What the namenodes hold.


@contextlib.contextmanager
def _cold_folders(scene, count, mark="Xenopus"):
    """Folders that the load never touches, so that their pages stay put. Yields a path in the middle of each."""
    load, root = scene.load, f"{scene.load.root}/cold-{scene.draw.getrandbits(32)}"
    paths = [f"{root}/{n}/{COLD_NAMES // 2:04}-keepsake-{scene.draw.getrandbits(64):x}" for n in range(count)]
    with tempfile.TemporaryDirectory() as seed:
        _make_names(seed, mark)
        stored = [load.program.run("put", "-r", seed, os.path.dirname(path))[0] for path in paths]
    if any(stored):
        load.recorder.add("stuck", what=f"{root} could not be stored in a whole cluster")
    for path in paths:
        load.insist("write", load.administrator, path=path, offset=0, data=path.encode())
    yield paths
    for path in paths:
        if not any(load.program.run("cat", path)[1] == path.encode() for _ in range(3)):
            load.recorder.add("unreadable", path=path)
    load.remove(root)


def _cold_name(number, mark):
    """Of 204 bytes, which a store cannot compress."""
    noise = base64.urlsafe_b64encode(hashlib.shake_128(str(number).encode()).digest(150)).decode()
    return f"{number:04}{mark}{noise}"[:204]


def _make_names(folder, mark):
    for n in range(COLD_NAMES):
        Path(folder, _cold_name(n, mark)).touch()


def _outgrow_logs(scene, folder):
    """On a cluster of any age the logs no longer reach back to the beginning, so no store can be rebuilt from one."""
    deadline, program = now() + OUTGROW_S, scene.load.program
    logs = [node.disk.data / "log" for node in scene.cluster.with_role("namenode")]
    while any(list(log.glob("*0001.segment")) for log in logs) and now() < deadline:
        program.run("cp", "-r", folder, f"{folder}.copy")
        program.run("rm", "-r", f"{folder}.copy")


def _files(folder):
    return sorted(path for path in folder.rglob("*") if path.is_file())


def _places(folder, text):
    """Each file and offset at which `text` is stored."""
    for path in _files(folder):
        with contextlib.suppress(FileNotFoundError):
            data, at = path.read_bytes(), -1
            while (at := data.find(text, at + 1)) >= 0:
                yield path, at


def _checksums(folder):
    return {str(path.relative_to(folder)): zlib.crc32(path.read_bytes()) for path in _files(folder)}


# Faults, which are dealt with all the others.


def disk_errors(scene, role):
    """A datanode may give up the copies that it could not read, so its storage counts as damaged."""
    node = scene.claim_storage(role) if role == "datanode" else scene.claim(role)
    with supervised([node], "disk errors"):
        with scene.cluster.ailing(node, scene.draw.choice([READS_FAIL, READS_FAIL | SYNCS_FAIL])):
            if scene.draw.random() < 0.5:
                node.kill()
            scene.hold(2, 4)
        node.kill()


def hung_reads(scene, role):
    with scene.cluster.ailing(scene.claim(role), READS_HANG):
        scene.hold(2, 8)


# Interludes: namenodes.


def errors_on_every_namenode(scene, _role):
    """As when a shared array changes paths, under stores that are not in memory: reads hang, and then fail."""
    namenodes, program = scene.cluster.with_role("namenode"), scene.load.program
    with _cold_folders(scene, 8) as paths:
        folders = list(map(os.path.dirname, paths))
        _outgrow_logs(scene, folders[0])
        with dead(*namenodes):
            pass
        leader = _await_view(scene).get("coordinator")
        coordinator, *others = sorted(namenodes, key=lambda node: node.name != leader)
        with supervised(namenodes, "disk errors"):
            with contextlib.ExitStack() as errors:
                for node in others:
                    errors.enter_context(scene.cluster.ailing(node, READS_HANG))
                program.run("chmod", "600", paths[1], timeout=0.3)
                errors.enter_context(scene.cluster.ailing(coordinator, READS_FAIL))
                program.run("ls", folders[-2], timeout=0.3)
                for node in others:
                    errors.enter_context(scene.cluster.ailing(node, READS_FAIL))
                scene.hold(2, 3)
            for node in namenodes:
                node.kill()
        _await_view(scene)


def hang_cold_coordinator(scene, _role):
    """Its log still syncs, but what requests need of its store is not in memory, and never comes."""
    with _cold_folders(scene, 8) as paths:
        time.sleep(NOTICE_S)
        with dead(*scene.cluster.with_role("namenode")):
            pass
        leader = _await_view(scene).get("coordinator")
        node = next((it for it in scene.cluster.nodes if it.name == leader), None) or scene.pick("namenode")
        scene.victims.append(node.name)
        writer = threading.Thread(target=time_a_write, args=[scene, scene.load.observer, "reads hung", True])
        with scene.cluster.ailing(node, READS_HANG):
            for path in paths:
                threading.Thread(target=scene.load.program.run, args=["chmod", "600", path], daemon=True).start()
            time.sleep(2)
            writer.start()
            writer.join(HANG_S)
        writer.join()


def rot_each_namenode(scene, _role):
    """One bit in each, a different one, and the next only once `fsck` and `wait-safe` have passed. Then all restart."""
    namenodes = scene.cluster.with_role("namenode")
    scene.spend_storage(namenodes[0])
    with _cold_folders(scene, len(namenodes)) as paths:
        _outgrow_logs(scene, os.path.dirname(paths[0]))
        time.sleep(NOTICE_S)
        for node, path in zip(namenodes, paths):
            with supervised([node], "corrupt bytes", renews=True):
                # Either end of a name may be stored as a reference to its neighbour.
                places = list(_places(node.disk.data / "store", os.path.basename(path)[7:-2].encode()))
                for file, at in places:
                    with open(file, "r+b", buffering=0) as rotten:
                        os.pwrite(rotten.fileno(), bytes([os.pread(rotten.fileno(), 1, at)[0] ^ 1]), at)
                scene.victims.append(f"{len(places)} places on {node.name}")
                if not any(_passes_fsck(scene) or time.sleep(2) for _ in range(10)):  # type: ignore[func-returns-value]
                    with dead(node):
                        node.disk.empty()
                if not administer(scene, "wait-safe"):
                    return
        with supervised(namenodes, "corrupt bytes"):
            for node in namenodes:
                node.kill()
            for path in paths * 3:
                scene.load.program.run("cat", "--timeout", "5s", path)
            _await_view(scene)


def stale_pages(scene, _role):
    """A store loses the writes of some pages, checksums and all, so what lay there before passes for sound."""
    node = scene.claim_storage("namenode")
    rows = node.disk.data / "store/rows"
    with _cold_folders(scene, 16):
        time.sleep(NOTICE_S)
    time.sleep(NOTICE_S)  # Until their pages are free to be used again.
    before = rows.read_bytes()
    with _cold_folders(scene, 8, mark="Yersinia") as paths:
        time.sleep(NOTICE_S)
        with dead(node):
            scene.victims.append(f"{_restore_leaves(rows, before, b'rsini')} pages")
            node.excuse = "corrupt bytes"
        with supervised([node], "corrupt bytes", renews=True):
            _make_coordinator(scene, node)
            for folder in map(os.path.dirname, paths):
                start, reply = now(), scene.load.administrator.call("list", path=folder)
                seen = dict(names=len(reply.get("names", [])), error=reply.get("error"))
                scene.load.recorder.add("recount", start=start, path=folder, made=COLD_NAMES + 1, **seen)
            node.kill()
        with dead(node):
            node.disk.empty()


def _restore_leaves(rows, before, text):
    """Puts back some leaves of the B-tree in the place of leaves that now hold `text`. Returns how many."""
    after = rows.read_bytes()
    places = [
        at
        for at in range(2 * PAGE_BYTES, min(len(before), len(after)), PAGE_BYTES)
        if at % RUN_BYTES and before[at] == after[at] == LEAF and text in after[at : at + PAGE_BYTES]
    ][::10]
    with open(rows, "r+b", buffering=0) as file:
        for at in places:
            sum_at = at - at % RUN_BYTES + 4 * (at % RUN_BYTES // PAGE_BYTES - 1)
            os.pwrite(file.fileno(), before[at : at + PAGE_BYTES], at)
            os.pwrite(file.fileno(), before[sum_at : sum_at + 4], sum_at)
    return len(places)


def empty_running_namenodes(scene, _role):
    """Each in turn, the next once `wait-safe` has passed. Then all restart."""
    namenodes = scene.cluster.with_role("namenode")
    scene.spend_storage(namenodes[0])
    with _cold_folders(scene, 1):
        with idle(scene):
            for node in scene.draw.sample(namenodes, len(namenodes)):
                with supervised([node], "its folder was taken", renews=True):
                    _empty_in_place(node)
                    time.sleep(scene.draw.choice([0, 3]))
                    if not administer(scene, "wait-safe"):
                        return
            with dead(*namenodes):
                pass
        _await_view(scene)


def let_user_fill_namenodes(scene, _role):
    """He takes the last few MiB above their reserve. Then he removes files that a snapshot sees, and the snapshot."""
    load, user, name = scene.load, scene.load.users["cy"], f"filled-{scene.draw.getrandbits(32)}"
    root, namenodes = f"{load.root}/users/{name}", scene.cluster.with_role("namenode")
    with tempfile.TemporaryDirectory() as seed:
        _make_names(seed, "Xenopus")
        user.say("put", "-r", seed, f"{root}/0")
    user.say("snapshot", "create", name)
    for node in namenodes:
        node.disk.leave_free(RESERVE_BYTES + (16 << 20))
    start, made = now(), 1
    while user.say("cp", "-r", f"{root}/0", f"{root}/{made}")["code"] == 0 and now() < start + OUTGROW_S:
        made += 1
    scene.victims.append(f"refused after {made} folders")
    scene.hold(2, 4)
    user.say("rm", *(f"{root}/0/{_cold_name(n, 'Xenopus')}" for n in range(COLD_NAMES)))
    for words in [("snapshot", "delete", name), ("rm", "-r", root)]:
        if (answer := user.say(*words))["code"] != 0:
            load.recorder.add("stuck", what=f"{words} on namenodes that a user had filled gave {answer}")
    for node in namenodes:
        node.disk.make_room()


def _empty_in_place(node):
    """As `rm -rf FOLDER/*` does. The node is paused, so that nothing is left half removed."""
    node.pause()
    time.sleep(0.05)
    for path in node.disk.data.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    node.resume()


# Interludes: datanodes, and either.


def _take_two_datanodes(scene, harm, mend):
    """The first fails while it runs. If `wait-safe` then passes, the second loses its disk. The file has two copies."""
    first, second = scene.draw.sample(scene.cluster.with_role("datanode"), 2)
    scene.victims += [scene.spend_storage(first).name, second.name]
    with fragile_file(scene), idle(scene):
        time.sleep(NOTICE_S)  # For the last deletions, any of which would show the node that its disk has gone.
        if not administer(scene, "wait-safe"):
            return
        first.excuse = "its folder was taken"
        harm(first)
        is_safe = scene.load.program.run("admin", "wait-safe", timeout=NOTICE_S)[0] == 0
        with dead(first, *[second] * is_safe):
            mend(first)
            first.disk.empty()
            if is_safe:
                second.disk.empty()
        first.excuse = None


def empty_running_datanode(scene, _role):
    _take_two_datanodes(scene, _empty_in_place, lambda _: None)


def kill_disk_of_running_datanode(scene, _role):
    _take_two_datanodes(scene, lambda node: node.disk.cut_power(), lambda node: node.disk.power_up())


def bring_disk_late(scene, role):
    """A node starts on an empty folder, and its real one then appears at that path, as when a disk is mounted late."""
    node = scene.claim_storage(role)
    data, real, beneath = node.disk.data, node.disk.root / "real", node.disk.root / "beneath"
    with dead(node):
        data.rename(real)
        data.mkdir()
    before = _checksums(real)
    scene.hold(4, 8)
    node.excuse = "its folder was taken"
    node.pause()
    time.sleep(0.05)
    data.rename(beneath)
    real.rename(data)
    node.resume()
    scene.load.flood(3)
    with fragile_file(scene):
        scene.hold(3, 5)
    with dead(node):
        after = _checksums(data)
        shutil.rmtree(beneath)
        node.excuse = None
    changed = sorted(name for name in before.keys() | after if before.get(name) != after.get(name))
    scene.load.recorder.add("trespass", node=node.name, where="a disk that was mounted after it began", changed=changed)


def bring_foreign_disk(scene, role):
    """A node starts on its folder from an earlier filesystem with the same keys. It must not take that over."""
    node = scene.claim_storage(role)
    own = node.disk.root / "own"
    with dead(node):
        node.disk.data.rename(own)
        node.disk.bring_foreign()
        had_mark = any(_places(node.disk.data, FOREIGN_MARK))
        node.excuse = "another filesystem's disk"
    time.sleep(NOTICE_S + 5)
    has_joined = node.name in scene.cluster.status().get("members", [])
    with dead(node):
        has_erased = had_mark and not any(_places(node.disk.data, FOREIGN_MARK))
        changed = ["what that filesystem held"] if has_joined or has_erased else []
        shutil.rmtree(node.disk.data)
        own.rename(node.disk.data)
        node.excuse = None
    scene.load.recorder.add("trespass", node=node.name, where="another filesystem's disk", changed=changed)


def keep_racks_away(scene, _role):
    """All but one, until their copies have been made again in that one. They return with their disks intact."""
    load = scene.load
    with fragile_file(scene) as path:
        if not administer(scene, "wait-safe"):
            return
        with idle(scene), dead(*(node for node in scene.cluster.with_role("datanode") if RACKS[node.name] != "a")):
            time.sleep(AWAY_S)
        time.sleep(NOTICE_S)
        if administer(scene, "wait-safe"):
            blocks = load.program.report("blocks", path) or []
            racks = ["".join(sorted({RACKS[name] for name in block["datanodes"]})) for block in blocks]
            load.recorder.add("spread", path=path, racks={it: racks.count(it) for it in set(racks)})


def put_over_slow_link(scene, _role):
    """It has five times as long as the three copies need. This is hardest with large blocks."""
    load, path = scene.load, f"{scene.load.root}/from-afar"
    data = random.Random(scene.draw.random()).randbytes(SLOW_BYTES)
    with tempfile.NamedTemporaryFile() as file, scene.network.throttle("afar", LINK_MBIT):
        file.write(data)
        file.flush()
        start = now()
        code, _, said = scene.cluster.program_afar.run("put", "--timeout", "80s", file.name, path, timeout=SLOW_PUT_S)
    if code != 0:
        what = f"`put` over {LINK_MBIT} Mbit/s gave {code} after {now() - start:.0f} s: {said[-400:]}"
        load.recorder.add("stuck", what=what)
    elif load.program.run("cat", path)[1] != data:
        load.recorder.add("unreadable", path=path)
    load.remove(path)


HARSH_FAULTS = [
    Fault(name, do, role, needs="ailments", weight=3, masked=True)
    for name, do in [("harsh: disk errors", disk_errors), ("harsh: hung reads", hung_reads)]
    for role in STORING
]
HARSH_INTERLUDES = [
    Fault(f"harsh: {name}", do, role, needs, weight=1, masked=False)
    for name, do, role, needs in [
        ("errors on every namenode", errors_on_every_namenode, None, "ailments"),
        ("hang a cold coordinator", hang_cold_coordinator, None, "ailments"),
        ("rot each namenode", rot_each_namenode, None, None),
        ("stale pages", stale_pages, None, None),
        ("empty each running namenode", empty_running_namenodes, None, None),
        ("a user fills the namenodes", let_user_fill_namenodes, None, "volume"),
        ("empty a running datanode", empty_running_datanode, None, None),
        ("dead disk under a datanode", kill_disk_of_running_datanode, None, "volume"),
        ("late disk", bring_disk_late, "namenode", None),
        ("late disk", bring_disk_late, "datanode", None),
        ("foreign disk", bring_foreign_disk, "namenode", None),
        ("foreign disk", bring_foreign_disk, "datanode", None),
        ("racks away", keep_racks_away, None, "racks"),
        ("slow link", put_over_slow_link, None, "throttle"),
    ]
]
