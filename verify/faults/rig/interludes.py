"""Scripted scenes that come between episodes. Each ends by timing a write, or by recording that it got stuck.

They take up to a minute, and are dealt from a deck of their own, so that a seed's order of faults does not depend on them.
"""

import contextlib
import tempfile
import time

from load.aftermath import REPAIR_S
from record import now
from rig.faults import CATALOGUE, Fault, crashed, dead, long_pause, separated

QUIET_WAIT_S, WRITE_WAIT_S = 30, 120
FRAGILE_BYTES = 16 << 20
# These wait for the load, or bring their own.
NEED_LOAD = ("cut links between workers", "catch up under a flood", "crash the coordinator as a namenode catches up")


@contextlib.contextmanager
def idle(scene):
    start = now()
    if scene.load.lull.begin(QUIET_WAIT_S):
        scene.victims.append("all was quiet")
    time.sleep(3)
    try:
        yield
    finally:
        scene.load.lull.end()
        scene.load.recorder.add("lull", start=start)


def time_a_write(scene, client, after, masked=False):
    start, path = now(), f"{scene.load.root}/written-by-{client.name}"
    while not client.call("write", path=path, offset=0, data=bytes(200 << 10))["ok"] and now() < start + WRITE_WAIT_S:
        time.sleep(0.1)
    scene.load.recorder.add("first_write", start=start, client=client.name, after=after, masked=masked)


def faults_while_idle(scene, _role):
    """No traffic shows anybody that a node has gone, or that another leads now."""
    faults = [it for it in CATALOGUE if it.is_possible(scene.cluster.features)]
    faults = [it for it in faults if it.do is not long_pause and it.name not in NEED_LOAD]
    with idle(scene):
        for fault in scene.draw.choices(faults, [it.weight for it in faults], k=3):
            scene.perform(fault)
        scene.hold(0, 3)
        time_a_write(scene, scene.load.observer, f"{scene.victims} on an idle cluster")


def depose_idle_coordinator(scene, _role):
    """It keeps the datanodes, which have nothing to report. They must find its successor while the cut lasts."""
    coordinator = scene.pick("coordinator")
    rivals = [node for node in scene.cluster.nodes if node.role in ("namenode", "arbiter") and node is not coordinator]
    with idle(scene), separated(scene, [coordinator], rivals):
        scene.hold(4, 8)
        time_a_write(scene, scene.load.observer, "an idle coordinator was cut from its peers", masked=True)


def cut_client_from_datanodes(scene, _role):
    """For long enough that TCP's back-off, left to itself, would keep the client waiting well after the healing."""
    client, seconds = scene.pick("client"), scene.draw.choice([14, 28, 58])
    # With racks, the first two share one. A client that reaches only those is tempted to settle for them.
    datanodes = scene.cluster.with_role("datanode")[scene.draw.choice([0, 1, 2, 2]) :]
    with scene.network.cut([client.name], [node.name for node in datanodes]):
        time.sleep(seconds)
    time_a_write(scene, client, f"a cut of {seconds} s from {len(datanodes)} datanodes")


def replace_disks(scene, _role):
    """Follows the runbook for every storing node in turn, as fast as `wait-safe` allows. Coordinators crash meanwhile."""
    datanodes, namenodes = (scene.cluster.with_role(role) for role in ["datanode", "namenode"])
    scene.spend_storage(datanodes[0])
    scene.spend_storage(namenodes[0])
    drained = [node for node in datanodes if not node.disk.bays] if scene.draw.random() < 0.3 else []
    with fragile_file(scene):
        for node in [*scene.draw.sample(datanodes, len(datanodes)), *scene.draw.sample(namenodes, len(namenodes))]:
            if not administer(scene, "wait-safe") or node in drained and not administer(scene, "drain", node.name):
                return
            scene.victims.append(node.name)
            with dead(node):
                node.disk.empty()
            if node in drained:
                administer(scene, "undrain", node.name)
            if scene.draw.random() < 0.3:
                scene.hold(0, 1)
                coordinator = scene.cluster.status().get("coordinator")
                with crashed(scene, *(it for it in namenodes if it.name == coordinator)):
                    pass


@contextlib.contextmanager
def fragile_file(scene):
    """With three copies, repair here is so quick that even an operator who never waits may lose nothing."""
    load, path, data = scene.load, f"{scene.load.root}/fragile", scene.draw.randbytes(FRAGILE_BYTES)
    with tempfile.NamedTemporaryFile() as file:
        file.write(data)
        file.flush()
        if load.program.run("put", "--copies", 2, file.name, path)[0] != 0:
            load.recorder.add("stuck", what=f"{path} could not be stored in a whole cluster")
    yield path
    if load.program.run("cat", path)[1] != data:
        load.recorder.add("unreadable", path=path)
    load.remove(path)


def administer(scene, *words):
    code, output, said = scene.load.program.run("admin", *words, timeout=REPAIR_S)
    if code != 0:
        what = f"`admin {' '.join(words)}` gave {code} after {scene.victims} were replaced: {(output + said)[-400:]}"
        scene.load.recorder.add("stuck", what=what)
    return code == 0


INTERLUDES = [
    Fault(name, do, role=None, needs=needs, weight=1, masked=do is cut_client_from_datanodes)
    for name, do, needs in [
        ("faults while idle", faults_while_idle, None),
        ("depose an idle coordinator", depose_idle_coordinator, "network"),
        ("cut a client from datanodes", cut_client_from_datanodes, "network"),
        ("replace every disk by the runbook", replace_disks, None),
    ]
]
