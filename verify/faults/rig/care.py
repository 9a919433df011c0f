"""The faults and scenes that `--disks` adds: lost fragments, maintenance, and the loss of one disk of a running process."""

import shutil
import time
from collections.abc import Callable
from functools import partial
from typing import Any

from load.aftermath import REPAIR_S
from record import now
from rig.cluster import WIDE_RACKS, WIDE_REPAIR_GRACE_S
from rig.faults import Fault, crashed, dead, lose_storage
from rig.interludes import administer

FILE_BYTES, LOSSES = 4 << 20, 4


def _holders(scene: Any, path: str) -> list[dict]:
    """For each block, the machines that have its copies and its fragments. A disk's name begins with its machine's."""
    return [
        dict(
            copies=sorted(name.partition(".")[0] for name in block["datanodes"]),
            fragments=sorted([it["number"], it["datanode"].partition(".")[0]] for it in block.get("fragments", [])),
        )
        for block in scene.load.archive.blocks(path)
    ]


def _await_blocks(scene: Any, path: str, copies: int, fragments: int) -> None:
    deadline = now() + REPAIR_S
    while {(len(it["copies"]), len(it["fragments"])) for it in _holders(scene, path)} != {(copies, fragments)}:
        if now() > deadline:
            what = f"{path} was not in {copies} copies and {fragments} fragments after {REPAIR_S} s"
            return scene.load.recorder.add("stuck", what=what)
        time.sleep(0.5)
    administer(scene, "wait-safe")


def _coded_file(scene: Any) -> tuple[str, bytes]:
    path, data = scene.load.archive.store(scene.draw.randbytes(FILE_BYTES))
    _await_blocks(scene, path, copies=0, fragments=12)
    return path, data


def _copied_file(scene: Any, copies: int) -> tuple[str, bytes]:
    path, data = scene.load.archive.store(scene.draw.randbytes(FILE_BYTES))
    scene.load.archive.command("set-coding", "none", path)
    scene.load.archive.command("set-copies", copies, path)
    _await_blocks(scene, path, copies, fragments=0)
    return path, data


def _wipe_four_machines(scene: Any, _role: None) -> None:
    """This would destroy blocks that are in copies, so it comes before the load."""
    file = _coded_file(scene)
    for _ in range(2):
        nodes = scene.draw.sample(scene.cluster.with_role("datanode"), LOSSES)
        scene.victims += [node.name for node in nodes]
        with dead(*nodes, scene.draw.choice(scene.cluster.with_role("namenode"))):
            for node in nodes:
                node.disk.empty()
        scene.load.archive.read(*file, must=f"only {scene.victims} were wiped, four at a time")
        administer(scene, "wait-safe")
    scene.load.archive.read(*file, must="it has been repaired")


def _crash_four_machines(scene: Any, _role: None) -> None:
    file = _coded_file(scene)
    with crashed(scene, scene.claim("coordinator"), *(scene.claim("datanode") for _ in range(LOSSES))):
        scene.load.archive.read(*file, must=f"only {scene.victims} are down")
    scene.load.remove(file[0])


def _ask_for_maintenance(scene: Any, place: list[str], hosts: list[str], paths: list[str]) -> bool:
    code, _, said = scene.load.program.run("admin", "maintenance", "start", *place, "--for", "1h", timeout=REPAIR_S)
    blocks = [block for path in paths for block in _holders(scene, path)]
    scene.load.recorder.add("maintenance", hosts=hosts, code=code, said=said[-400:].decode(), blocks=blocks)
    return code == 0


def _maintain(scene: Any, _role: None, once_asked: Callable[[], None] = lambda: None) -> None:
    """A machine or a rack is away past the grace for repairs. Then another is asked for, which has one of only two copies."""
    archive, host = scene.load.archive, scene.pick("datanode").name
    files = [_coded_file(scene), _copied_file(scene, 3)]
    paths, place = [path for path, _ in files], scene.draw.choice([["--host", host], ["--rack", WIDE_RACKS[host]]])
    nodes = [it for it in scene.cluster.with_role("datanode") if place[1] in (it.name, WIDE_RACKS[it.name])]
    # A maintenance's end is kept by the wall clock, which earlier faults have left wrong.
    for namenode in scene.cluster.with_role("namenode"):
        scene.cluster.shift_clock(namenode.name, 0)
    is_granted = _ask_for_maintenance(scene, place, [node.name for node in nodes], paths)
    once_asked()
    if is_granted:
        before = [_holders(scene, path) for path in paths]
        with crashed(scene, *nodes):
            with crashed(scene, scene.claim("coordinator")):
                scene.hold(0, 2)
            time.sleep(WIDE_REPAIR_GRACE_S + 6)
            for file in files:
                archive.read(*file, must=f"only {place[1]} is away")
            scene.load.recorder.add("maintained", place=place, before=before, after=[_holders(scene, it) for it in paths])
            lose_storage(scene, scene.spend_storage(nodes[0]))
    administer(scene, "maintenance", "end", *place)

    fragile, _ = _copied_file(scene, 2)
    holder = _holders(scene, fragile)[0]["copies"][0]
    _ask_for_maintenance(scene, ["--host", holder], [holder], [fragile])
    administer(scene, "maintenance", "end", "--host", holder)
    # Snapshots may keep its blocks until the next maintenance.
    archive.command("set-copies", 3, fragile)
    for path in [*paths, fragile]:
        scene.load.remove(path)


def _swap_one_disk(scene: Any, role: str) -> None:
    """Its process is not restarted, and must take the new disk for the cluster to be whole again."""
    singles = [node for node in scene.cluster.with_role(role) if not node.disk.bays]
    disk = scene.spend_storage(scene.claim(role, unless=singles)).disk
    shutil.rmtree(scene.draw.choice(sorted(disk.data.iterdir())).rename(disk.root / f"gone-{now()}"), ignore_errors=True)
    scene.hold(2, 6)
    disk.fill_bays()


def _scene(name: str, do: Any) -> Fault:
    return Fault(name, do, role=None, needs=None, weight=1, masked=False)


def opening_scenes(start_load: Callable[[], None]) -> list[Fault]:
    """The load starts once a maintenance is granted."""
    return [_scene("wipe four machines", _wipe_four_machines), _scene("maintenance", partial(_maintain, once_asked=start_load))]


CARE_FAULTS = [Fault("swap one disk of several", _swap_one_disk, role="datanode", needs=None, weight=12, masked=True)]
CARE_INTERLUDES = [_scene("maintenance", _maintain), _scene("crash four machines", _crash_four_machines)]
