"""Every kind of fault. Each is a function that claims its victims, does its harm, waits, and undoes what can be undone.

A role is one of the five kinds of node, `client`, `mount`, or `coordinator`: the namenode that led when the episode
began.
"""

import contextlib
import itertools
import time
from collections.abc import Callable
from dataclasses import dataclass

from record import now

LONG_PAUSE_S, FLOOD_S, SICK_S = 30, 8, 16
JOBS_UNDER_CUT, JOBS_UNDER_CUT_S = 6, 120
NAMENODES = ["coordinator", "namenode"]
STORING = [*NAMENODES, "datanode"]
EVERYONE = [*STORING, "arbiter", "scheduler", "worker", "client", "mount"]


@dataclass(frozen=True)
class Fault:
    name: str
    do: Callable
    role: str
    needs: str
    weight: int
    masked: bool  # Alone, in a whole cluster, it must not stop writes for long.

    @property
    def kind(self):
        return f"{self.name}: {self.role}" if self.role else self.name

    def is_possible(self, features):
        return self.needs in (None, *features) and (self.role != "mount" or "fuse" in features)


CATALOGUE = []


def fault(name, roles=(None,), needs=None, weight=1, masked=False):
    def register(do):
        CATALOGUE.extend(
            Fault(name, do, role, needs, weight * (2 if role == "coordinator" else 1), masked) for role in roles
        )
        return do

    return register


@contextlib.contextmanager
def dead(*nodes):
    for node in nodes:
        node.pause()  # So that all stop in the same instant.
    for node in nodes:
        node.kill()
    yield
    for node in nodes:
        node.start()


@contextlib.contextmanager
def paused(node):
    node.pause()
    yield
    node.resume()


@contextlib.contextmanager
def without_power(*nodes):
    """The nodes die, and lose all that they had not synced."""
    disks = [node.disk for node in nodes if node.role in STORING]
    for node in nodes:
        node.pause()
    time.sleep(0.02)  # A thread that is inside a write must not live to see it fail.
    for disk in disks:
        disk.cut_power()
    with dead(*nodes):
        for disk in disks:
            disk.power_up()
        yield


@contextlib.contextmanager
def filled(node):
    node.excuse = "full disk"
    node.disk.fill()
    yield
    node.disk.make_room()
    node.revive()
    node.excuse = None
    node.start()


@contextlib.contextmanager
def separated(scene, side, rest=None):
    names = [node.name for node in side]
    rest = [node.name for node in rest] if rest else [host for host in scene.cluster.hosts if host not in names]
    with scene.network.cut(names, rest), scene.network.cut(rest, names):
        yield


def crashed(scene, *nodes):
    """The harshest stop that this machine can do."""
    return without_power(*nodes) if "volume" in scene.cluster.features else dead(*nodes)


def lose_storage(scene, node):
    if node.disk.has_backup() and scene.draw.random() < 0.5:
        node.disk.roll_back()
    else:
        node.disk.empty()


# Processes.


@fault("kill", EVERYONE, masked=True)
def kill(scene, role):
    with dead(scene.claim(role)):
        scene.hold()


@fault("restart", EVERYONE, masked=True)
def restart(scene, role):
    node = scene.claim(role)
    for _ in range(scene.draw.randint(1, 3)):
        with dead(node):
            pass
        scene.hold(0, 1)


@fault("pause", EVERYONE, masked=True)
def pause(scene, role):
    with paused(scene.claim(role)):
        scene.hold(0.2, 4)


@fault("pause for 30 s", EVERYONE, masked=True)
def long_pause(scene, role):
    with paused(scene.claim(role)):
        time.sleep(LONG_PAUSE_S)


@fault("power cut", STORING, "volume", weight=2, masked=True)
def power_cut(scene, role):
    with without_power(scene.claim(role)):
        scene.hold(0, 3)


@fault("kill all nodes", weight=2)
def kill_all(scene, _role):
    with dead(*scene.claim_all()):
        scene.hold(0, 1)


@fault("power cut on all nodes", needs="volume", weight=4)
def power_cut_all(scene, _role):
    with without_power(*scene.claim_all()):
        scene.hold(0, 1)


@fault("kill the arbiter and a namenode", NAMENODES)
def kill_arbiter_and_namenode(scene, role):
    with dead(scene.claim("arbiter"), scene.claim(role)):
        scene.hold()


@fault("kill a datanode and a namenode", NAMENODES)
def kill_datanode_and_namenode(scene, role):
    with crashed(scene, scene.claim("datanode"), scene.claim(role)):
        scene.hold()


# Storage.


@fault("empty disk", [*STORING, "worker"], masked=True)
def empty_disk(scene, role):
    with dead(node := scene.claim_storage(role)):
        node.disk.empty()
        scene.hold(0, 2)


@fault("old disk", STORING, masked=True)
def old_disk(scene, role):
    node = scene.claim_storage(role)
    if not node.disk.has_backup() or scene.draw.random() < 0.6:
        with dead(node):
            node.disk.back_up()
        scene.hold(2, 5)
    with dead(node):
        node.disk.roll_back()
        scene.hold(0, 1)


@fault("corrupt bytes", [*STORING, "datanode"])
def corrupt_bytes(scene, role):
    """A node may refuse a damaged disk, and its operator then replaces that. A namenode's is always replaced in the
    end, since nothing tells us that its damage has been mended."""
    node = scene.claim_storage(role)
    node.excuse = "corrupt bytes"
    with dead(node) if scene.draw.random() < 0.5 else contextlib.nullcontext():
        labels = node.disk.labels()
        node.disk.corrupt(scene.draw, flips=scene.draw.choice([3, 30, 300]))
        is_unlabelled = node.disk.bays and node.disk.labels() != labels
    scene.hold(2, 5)
    if node.role == "datanode":
        with dead(node):  # Damage that it reads only at a start must show now, while it has its excuse.
            pass
        scene.hold(1, 2)
    if node.role == "namenode" or not node.is_running() or is_unlabelled:
        with dead(node):
            node.disk.empty()
    node.excuse = None


@fault("lose a namenode's and a datanode's disks", NAMENODES)
def lose_two_disks(scene, role):
    nodes = [scene.claim_storage(role), scene.claim_storage("datanode")]
    with dead(*nodes):
        for node in nodes:
            lose_storage(scene, node)


@fault("crash all nodes and lose two disks", weight=3)
def crash_all_and_lose_disks(scene, _role):
    nodes = scene.claim_all()
    losers = [
        scene.spend_storage(scene.draw.choice(scene.cluster.with_role(role))) for role in ["namenode", "datanode"]
    ]
    with crashed(scene, *nodes):
        for node in losers:
            lose_storage(scene, node)


@fault("full disk", [*STORING, "worker"], "volume", masked=True)
def full_disk(scene, role):
    node = scene.claim(role)
    with filled(node):
        for _ in range(scene.draw.randint(10, 40)):
            node.disk.fill()
            time.sleep(0.2)


@fault("leave two datanodes, one of them full", needs="volume")
def leave_full_datanode(scene, _role):
    """Writes must wait for the others, and not be told that there is no space."""
    full, _, *others = (scene.claim("datanode") for _ in scene.cluster.with_role("datanode"))
    with filled(full):
        scene.hold(1, 2)
        with dead(*others):
            scene.hold(2, 4)


@fault("slow disk", [*STORING, "worker"], "volume", masked=True)
def slow_disk(scene, role):
    node = scene.claim(role)
    stall_s, until = scene.draw.choice([0.05, 0.3, 1, 5]), now() + 4
    while now() < until:
        node.disk.stall(stall_s)


# Sick machines. Each lasts longer than writes may stall, so the cluster must work round it and not just wait.


@fault("sick: hung disk", STORING, "volume", masked=True)
def hung_disk(scene, role):
    scene.claim(role).disk.stall(SICK_S)


@fault("sick: ten times slower", STORING, masked=True)
def ten_times_slower(scene, role):
    node, until = scene.claim(role), now() + SICK_S
    while now() < until:
        node.pause()
        time.sleep(0.09)
        node.resume()
        time.sleep(0.01)


@fault("sick: power cut that sends no reset", STORING, "network", masked=True)
def silent_power_cut(scene, role):
    """A killed process's kernel closes its connections. A machine without power tells nobody."""
    node = scene.claim(role)
    with contextlib.ExitStack() as silence:
        silence.enter_context(separated(scene, [node]))
        with crashed(scene, node):
            time.sleep(SICK_S)
            silence.close()


@fault("sick: coordinator cut off from the datanodes", needs="network", masked=True)
def cut_from_datanodes(scene, _role):
    with separated(scene, [scene.pick("coordinator")], scene.cluster.with_role("datanode")):
        time.sleep(SICK_S)


# The network and clocks. These claim nobody, so they fall on nodes that suffer other faults too.


@fault("cut off", EVERYONE, "network", masked=True)
def cut_off(scene, role):
    with separated(scene, [scene.pick(role)]):
        scene.hold()


@fault("partition", needs="network", weight=5)
def partition(scene, _role):
    everyone = scene.everyone()
    with separated(scene, scene.draw.sample(everyone, len(everyone) // 2)):
        scene.hold(1, 8)


@fault("strand the coordinator with a client and datanodes", needs="network", weight=4)
def strand_coordinator(scene, _role):
    """The old coordinator has all that it needs to serve stale reads and take writes, but for its replicas."""
    rivals = [node for node in scene.everyone() if node.role in ("namenode", "arbiter")]
    coordinator, client = scene.pick("coordinator"), scene.pick("client")
    rivals.remove(coordinator)
    with separated(scene, [coordinator, client], rivals):
        scene.hold(3, 8)


@fault("cut one link", NAMENODES, "network")
def cut_one_link(scene, role):
    node = scene.pick(role)
    peers = [peer for peer in scene.everyone() if peer is not node and peer.role in ("namenode", "arbiter")]
    with separated(scene, [node], [scene.draw.choice(peers)]):
        scene.hold()


@fault("cut links between workers", needs="network", weight=2, masked=True)
def cut_workers(scene, _role):
    """Every worker still reaches the scheduler and the filesystem. The links stay cut until jobs have got through."""
    links = list(itertools.combinations(scene.cluster.with_role("worker"), 2))
    with contextlib.ExitStack() as stack:
        for pair in scene.draw.sample(links, scene.draw.randint(1, len(links))):
            one, other = scene.draw.sample(pair, 2)
            scene.victims.append(f"{one.name}-{other.name}")
            one_way = scene.draw.random() < 0.3
            stack.enter_context(
                scene.network.cut([one.name], [other.name]) if one_way else separated(scene, [one], [other])
            )
        scene.load.await_jobs(JOBS_UNDER_CUT, JOBS_UNDER_CUT_S, f"with the links {scene.victims} cut")


@fault("one-way cut", EVERYONE, "network")
def one_way_cut(scene, role):
    name = scene.pick(role).name
    rest = [host for host in scene.cluster.hosts if host != name and scene.draw.random() < 0.8]
    with scene.network.cut([name], rest) if scene.draw.random() < 0.5 else scene.network.cut(rest, [name]):
        scene.hold()


@fault("lost packets", EVERYONE, "network")
def lost_packets(scene, role):
    with scene.network.lose(scene.pick(role).name, scene.draw.choice([2, 10, 30])):
        scene.hold()


@fault("delayed packets", EVERYONE, "delay")
def delayed_packets(scene, role):
    with scene.network.delay(scene.claim(role).name, scene.draw.choice([0.02, 0.2, 1])):
        scene.hold()


@fault("clock jump", EVERYONE, "clock", masked=True)
def clock_jump(scene, role):
    """The clock stays wrong until its next jump, through whatever faults follow."""
    seconds = scene.draw.choice([-1, 1]) * scene.draw.choice([0, 45, 7200, 400 * 86400])
    scene.cluster.shift_clock(scene.pick(role).name, seconds)
    scene.hold(1, 2)


# Aimed at a moment.


@fault("crash between prepare and commit", weight=5)
def crash_in_doubt(scene, _role):
    """A paused member withholds its vote, so the others hold prepared batches when the coordinator goes."""
    coordinator, member = scene.claim("coordinator"), scene.claim("namenode")
    loses_disk = scene.draw.random() < 0.4 and scene.spend_storage(coordinator)
    member.pause()
    scene.hold(0.02, 0.25)
    with crashed(scene, coordinator, *([member] if scene.draw.random() < 0.5 else [])):
        member.resume()
        if loses_disk:
            lose_storage(scene, coordinator)
        scene.hold(0, 2)


@fault("strike inside a view change", weight=5)
def strike_view_change(scene, _role):
    """Kills the coordinator, and strikes again the moment that another namenode logs a proposal."""
    coordinator, *others = scene.claim("coordinator"), scene.claim("namenode"), scene.claim("namenode")
    arbiter = scene.claim("arbiter")
    with contextlib.ExitStack() as stack:
        logs = {node: stack.enter_context(open(node.log_path, "rb")) for node in others}
        for log in logs.values():
            log.seek(0, 2)
        stack.enter_context(dead(coordinator))
        proposer, deadline = None, now() + 3
        while not proposer and now() < deadline:
            proposer = next((node for node, log in logs.items() if b"proposing a view" in log.read()), None)
            time.sleep(0.0002)
        scene.hold(0, 0.003)
        victim = scene.draw.choice([proposer or others[0], *others, arbiter])
        with paused(victim) if scene.draw.random() < 0.4 else crashed(scene, victim):
            scene.hold(0.2, 2)


@fault("hinder a namenode that is catching up", weight=3, masked=True)
def hinder_joiner(scene, _role):
    """Clients may ask it where bytes are. It comes back behind, or with an old or empty disk, and runs in fits."""
    node = scene.claim_storage("namenode")
    with dead(node):
        if scene.draw.random() < 0.7:
            lose_storage(scene, node)
        scene.hold(0.5, 2)
    until, pause_s = now() + scene.draw.uniform(2, 6), scene.draw.choice([0.05, 0.3, 1.5])
    while now() < until:
        scene.hold(0.01, 0.15)
        with paused(node):
            scene.hold(0, pause_s)


@fault("catch up under a flood", weight=2, masked=True)
def flood_joiner(scene, _role):
    """One that learns about as fast as the others commit makes the coordinator slow down."""
    node = scene.claim_storage("namenode")
    scene.load.flood(FLOOD_S)
    until, share = now() + FLOOD_S - 1, scene.draw.choice([0.03, 0.1, 0.3])
    with dead(node):
        if scene.draw.random() < 0.5:
            lose_storage(scene, node)
        scene.hold(1, 2)
    time.sleep(0.3)
    while now() < until:
        time.sleep(0.1 * share)
        with paused(node):
            time.sleep(0.1)


@fault("crash the coordinator as a namenode catches up")
def crash_over_joiner(scene, role):
    """Under a flood, so that many batches are in flight. Only one whole namenode may be left, which must wait."""
    coordinator = scene.claim("coordinator")
    flood_joiner(scene, role)
    with crashed(scene, coordinator):
        scene.hold(0, 1)


@fault("lose the only namenode left", weight=2)
def lose_last_namenode(scene, _role):
    """Whatever the coordinator acknowledged while it was alone goes with its disk."""
    coordinator, *others = scene.claim_storage("coordinator"), scene.claim("namenode"), scene.claim("namenode")
    with dead(*others):
        scene.hold(1, 3)
        coordinator.kill()
        coordinator.disk.empty()
    coordinator.start()


@fault("lose the only datanode left", weight=2)
def lose_last_datanode(scene, _role):
    """Whatever was committed with its receipt alone goes with its disk."""
    last = scene.claim_storage("datanode")
    with dead(*(scene.claim("datanode") for _ in scene.cluster.with_role("datanode")[1:])):
        scene.hold(2, 5)
        last.kill()
        last.disk.empty()
    last.start()
