"""The interludes that `--namenodes` adds. Namenodes join and retire amid faults, and nobody else gets a new file."""

from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from load.aftermath import REPAIR_S
from load.clients import HANG_S
from record import now
from rig.faults import CATALOGUE, NAMENODES, Fault, crashed, separated
from rig.interludes import administer

# None of these harms a disk, since one namenode's may already be as good as lost.
MEDDLING = ["kill", "restart", "pause", "power cut", "cut off", "cut one link", "partition", "power cut on all nodes"]


def _try(scene: Any, words: list[str]) -> tuple[int | None, str]:
    """Some tries are killed, and others give up soon."""
    start, is_doomed = now(), scene.draw.random() < 0.4
    flags = ["--dir", scene.cluster.operators_keys(), "--timeout", scene.draw.choice(["1s", "5s"])]
    code, _, errors = scene.load.program.run("node", *words, *flags, timeout=scene.draw.uniform(0, 0.3) if is_doomed else HANG_S)
    said = errors.decode()[-400:]
    scene.load.recorder.add("node_command", start=start, words=words[:2], code=code, said=said, doomed=is_doomed)
    return code, said


def _change(scene: Any, words: list[str], after_each_try: Callable[[], None] = lambda: None) -> bool:
    """Runs `pactfs node` as a fault strikes, and then again until it succeeds, as the runbook says."""
    faults = [it for it in CATALOGUE if it.name in MEDDLING and it.role in (None, "arbiter", *NAMENODES)]
    fault = scene.draw.choice([it for it in faults if it.is_possible(scene.cluster.features)])
    deadline, delay_s = now() + REPAIR_S, scene.draw.uniform(0, 0.1)

    def meddle() -> None:
        scene.hold(delay_s, delay_s)
        scene.perform(fault)

    scene.victims.append(" ".join(words[:2]))
    with ThreadPoolExecutor(1) as pool:
        meddling = pool.submit(meddle)
        while True:
            code, said = _try(scene, words)
            after_each_try()
            if code == 0 or now() > deadline:
                break
            scene.hold(0.2, 0.5)
        meddling.result()
    if code != 0:
        scene.load.recorder.add("stuck", what=f"`node {' '.join(words)}` gave {code} after {scene.victims}: {said}")
    return code == 0


def _join(scene: Any) -> bool:
    cluster = scene.cluster
    node = cluster.spare_namenode()
    words = ["join", node.name, "--addr", cluster.network.address(node.name)]
    has_joined = _change(scene, words, lambda: node.start() if cluster.hand_out_file(node) else None)
    cluster.nodes = [*cluster.nodes, node]
    return has_joined and _note_members(scene)


def _retire(scene: Any, node: Any, is_dead: bool) -> bool:
    """One that is not dead is left running."""
    cluster, others = scene.cluster, [it for it in scene.cluster.nodes if it is not node]
    if is_dead:
        cluster.nodes = others
        node.kill()
    has_retired = _change(scene, ["retire", node.name])
    if is_dead and not has_retired:
        # That has failed the run. But a cold start waits for this node, and without it the rest of the run would test nothing.
        node.start()
        has_retired = _change(scene, ["retire", node.name])
    cluster.nodes = others
    cluster.retired.append(node)
    return has_retired and _note_members(scene)


def _note_members(scene: Any) -> bool:
    if not administer(scene, "wait-safe"):
        return False
    seen = scene.cluster.status().get("members", [])
    scene.load.recorder.add("members", seen=seen, listed=[node.name for node in scene.cluster.with_role("namenode")])
    return True


def _replace(scene: Any, node: Any) -> bool:
    if scene.draw.random() < 0.5:
        return _retire(scene, node, is_dead=True) and _join(scene)
    return _join(scene) and _retire(scene, node, is_dead=scene.draw.random() < 0.3)


def _wake_the_retired(scene: Any) -> None:
    """They restart on their own disks, and reach all but the namenodes that have taken their place."""
    cluster = scene.cluster
    with separated(scene, cluster.retired, cluster.with_role("namenode")):
        with crashed(scene, *cluster.retired):
            pass
        scene.hold(4, 6)
        # Each forgets what it has learnt, and so tries the namenodes of its first file.
        for client in scene.load.clients:
            client.kill()
        scene.hold(4, 6)
    scene.hold(1, 2)
    _note_members(scene)
    cluster.scrap_retired()


def _replace_all(scene: Any, _role: None) -> None:
    namenodes = scene.cluster.with_role("namenode")
    if all(_replace(scene, node) for node in scene.draw.sample(namenodes, len(namenodes))):
        _wake_the_retired(scene)


def _replace_one(scene: Any, _role: None) -> None:
    """It stays as it is through the faults that follow."""
    _replace(scene, scene.pick(scene.draw.choice(NAMENODES)))


SUCCESSIONS = [
    Fault("replace every namenode", _replace_all, role=None, needs="network", weight=1, masked=False),
    Fault("replace one namenode", _replace_one, role=None, needs=None, weight=1, masked=False),
]
