"""The upgrade of `--operations`, in three steps. Faults are dealt between them, so they strike a cluster of both releases."""

from collections.abc import Callable
from typing import Any

from rig.faults import Fault, crashed, dead
from rig.interludes import administer


def upgrade_half(scene: Any, _role: None) -> None:
    roles = sorted({node.role for node in scene.cluster.nodes})
    groups = map(scene.cluster.with_role, roles)
    _swap_programs(scene, [node for group in groups for node in scene.draw.sample(group, len(group) // 2)])
    _finalize(scene)


def swap_halves(scene: Any, _role: None) -> None:
    """Those that have the new release go back, and the others get it."""
    _swap_programs(scene, scene.cluster.nodes)
    _finalize(scene)


def finish_upgrade(scene: Any, _role: None) -> None:
    """The coordinator crashes at once, while usage may still be being counted."""
    _swap_programs(scene, [node for node in scene.cluster.nodes if node.is_old])
    if _finalize(scene):
        coordinator = scene.cluster.status().get("coordinator")
        with crashed(scene, *(node for node in scene.cluster.nodes if node.name == coordinator)):
            pass
        scene.load.operations.finalized.set()


def _swap_programs(scene: Any, nodes: list) -> None:
    for node in scene.draw.sample(nodes, len(nodes)):
        scene.victims.append(node.name)
        with dead(node):
            node.is_old = not node.is_old
        if node.role in ("arbiter", "namenode", "datanode") and not administer(scene, "wait-safe"):
            return


def _finalize(scene: Any) -> bool:
    """Waits until every node answers, since `finalize` is refused otherwise."""
    program, nodes = scene.load.program, scene.cluster.nodes
    for _ in range(60):
        status = program.report("admin", "upgrade", "status") or {}
        if {it["name"] for it in status.get("nodes", []) if not it.get("error")} >= {node.name for node in nodes}:
            break
        scene.hold(1, 1)
    code, _, said = program.run("admin", "upgrade", "finalize")
    after = program.report("admin", "upgrade", "status") or {}
    old = [node.name for node in nodes if node.is_old]
    scene.load.recorder.add("finalize", old=old, code=code, said=said.decode()[-400:], format=after.get("format"))
    return code == 0


def _step(name: str, do: Callable) -> Fault:
    return Fault(name, do, role=None, needs=None, weight=1, masked=False)


# Each step, and the part of the run after which it comes.
UPGRADE = [
    (0.05, _step("upgrade half of the nodes", upgrade_half)),
    (0.2, _step("take those back, and upgrade the others", swap_halves)),
    (0.4, _step("finish the upgrade", finish_upgrade)),
]
