"""Deals faults in episodes: one fault alone, or several that overlap. After each, all is healed.

The assumption is kept here. An episode damages at most one namenode's and one datanode's storage, and the next does
not begin until that damage has been repaired.
"""

import contextlib
import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from load.aftermath import REPAIR_S, await_repair
from record import now
from rig.care import CARE_FAULTS, CARE_INTERLUDES
from rig.faults import CATALOGUE, LONG_PAUSE_S, Fault, long_pause
from rig.harsh import HARSH_FAULTS, HARSH_INTERLUDES
from rig.interludes import INTERLUDES
from rig.restarts import RESTART_FAULTS, RESTARTS
from rig.sickness import SICK_WORKERS
from rig.stranding import STRANDINGS
from rig.succession import SUCCESSIONS

PROGRESS_WAIT_S = 120
WHOLE_WAIT_S = 5
BETWEEN_INTERLUDES_S, BETWEEN_HARSH_INTERLUDES_S = 60, 15


class Taken(Exception):
    """Another fault of this episode has the victim. Raised before any harm is done."""


class Stage:
    """What the faults of one episode share."""

    def __init__(self, status):
        self.status = status
        self.claimed, self.damaged_roles = set(), set()
        self.lock = threading.RLock()


class Scene:
    """One fault's view of the cluster."""

    def __init__(self, cluster, load, stage, draw):
        self.cluster, self.network, self.draw = cluster, cluster.network, draw
        self.victims = []
        self.load, self._stage = load, stage
        self._claimed = set()

    def everyone(self):
        return [*self.cluster.nodes, *self.load.clients, *self.load.mounts]

    def pick(self, role, unless=()):
        """Prefers the arbiter and the scheduler that are in office. `namenode` is one that is not the coordinator."""
        status = self._stage.status
        nodes = [node for node in self.everyone() if node.role == role.replace("coordinator", "namenode")]
        if role in ("coordinator", "namenode"):
            coordinator = status.get("coordinator") or nodes[0].name
            nodes = [node for node in nodes if (node.name == coordinator) == (role == "coordinator")]
        nodes = [node for node in nodes if node not in unless]
        if not nodes:
            raise Taken
        node = next((node for node in nodes if node.name == status.get(role)), None) or self.draw.choice(nodes)
        self.victims.append(node.name)
        return node

    def claim(self, role, unless=()):
        """Picks a node that no other fault will start, stop or damage meanwhile."""
        with self._stage.lock:
            return self._take([self.pick(role, unless={*self._stage.claimed, *unless})])[0]

    def claim_all(self):
        with self._stage.lock:
            if self._stage.claimed & set(self.cluster.nodes):
                raise Taken
            return self._take(self.cluster.nodes)

    def claim_storage(self, role):
        return self.spend_storage(self.claim(role))

    def spend_storage(self, node):
        with self._stage.lock:
            if node.role in self._stage.damaged_roles:
                raise Taken
            self._stage.damaged_roles.add(node.role)
            return node

    def perform(self, fault):
        """One of several faults that come one after another."""
        self.victims.append(fault.kind)
        with contextlib.suppress(Taken):
            fault.do(self, fault.role)
        self.release()

    def hold(self, least_s=1, most_s=5):
        time.sleep(self.draw.uniform(least_s, most_s))

    def release(self):
        with self._stage.lock:
            self._stage.claimed -= self._claimed

    def _take(self, nodes):
        self._claimed.update(nodes)
        self._stage.claimed.update(nodes)
        return nodes


class Nemesis:
    def __init__(self, cluster, load, recorder, seed, only, is_long, harsh, restarts, scripts, disks, namenodes):
        """Only a run that `is_long` has long pauses, and sick machines and interludes that `only` does not name."""
        self._cluster, self._load, self._recorder = cluster, load, recorder
        self._draw = random.Random(seed)
        wanted = [
            f
            for f in CATALOGUE + HARSH_FAULTS * harsh + RESTART_FAULTS * restarts + CARE_FAULTS * disks
            if (not only or any(word in f.kind for word in only)) and (is_long or f.do is not long_pause)
        ]
        wanted = [f for f in wanted if is_long or only or not f.name.startswith("sick:")]
        self._faults = [fault for fault in wanted if fault.is_possible(cluster.features)]
        possible = {fault.name for fault in self._faults}
        missing = {f.kind if f.name in possible else f.name for f in wanted if f not in self._faults}
        added = STRANDINGS * scripts + CARE_INTERLUDES * disks + SUCCESSIONS * namenodes
        interludes, closing = (
            [it for it in scenes if (any(word in it.kind for word in only) if only else is_long)]
            for scenes in [INTERLUDES + HARSH_INTERLUDES * harsh + added, SICK_WORKERS + RESTARTS]
        )
        self._closing_scenes = [it for it in closing if it.is_possible(cluster.features)]
        self._interludes = [it for it in interludes if it.is_possible(cluster.features)]
        self._between_s = BETWEEN_HARSH_INTERLUDES_S if harsh else BETWEEN_INTERLUDES_S
        self._interlude_draw, self._next_interlude = random.Random(f"interludes {seed}"), now() + self._between_s
        self._interlude_draw.shuffle(self._interludes)
        self._interludes.sort(key=lambda it: it not in added)  # So that a short run has those that it asked for.
        missing |= {it.name for it in interludes + closing if not it.is_possible(cluster.features)}
        missing |= set() if "accounts" in cluster.features else {"tasks under accounts"}
        recorder.add("not_run", kinds=sorted(missing))
        self._decks = {"alone": [], "together": []}
        self.count, self._scheduled = 0, []

    def schedule(self, scenes, seconds):
        """Each scene comes between two episodes, once its part of `seconds` has passed."""
        self._scheduled = [(now() + part * seconds, scene) for part, scene in scenes]

    def run_episode(self):
        """Returns whether the cluster recovered, so that there can be another."""
        if self._scheduled and now() > self._scheduled[0][0]:
            return self._run_interlude(self._scheduled.pop(0)[1])
        if self._interludes and (now() > self._next_interlude or not self._faults):
            self._interludes.append(interlude := self._interludes.pop(0))
            return self._run_interlude(interlude)
        if not self._faults:
            return False
        whole, status = self._await_whole(WHOLE_WAIT_S)
        stage, alone = Stage(status), self._draw.random() < 0.55
        first = self._deal("alone" if alone else "together")
        span_s = LONG_PAUSE_S - 5 if first.do is long_pause else 3
        count = 0 if alone else self._draw.randint(1, 3) * (4 if first.do is long_pause else 1)
        others = [fault for fault in (self._deal("together") for _ in range(count)) if fault.do is not long_pause]
        cast = [(first, 0), *((fault, self._draw.uniform(0, span_s)) for fault in others)]

        start = now()
        with ThreadPoolExecutor(len(cast)) as pool:
            plays = [pool.submit(self._play, fault, delay_s, stage, self._draw.random()) for fault, delay_s in cast]
        kinds = [kind for play in plays if (kind := play.result())]
        self.count += len(kinds)
        self._recorder.add("episode", start=start, kinds=kinds, masked=alone and whole and first.masked)
        return self._await_progress() and self._await_recovery(stage.damaged_roles)

    def run_opening_scenes(self, scenes: list[Fault]) -> None:
        """They need no load."""
        for scene in scenes:
            self._play(scene, 0, stage := Stage(self._cluster.status()), self._interlude_draw.random())
            self._await_recovery(stage.damaged_roles)
        self._next_interlude = now() + self._between_s

    def run_closing_scenes(self):
        """They come last, so that a seed's order of faults and interludes does not depend on them."""
        all(map(self._run_interlude, self._closing_scenes))

    def await_whole(self):
        whole, status = self._await_whole(REPAIR_S)
        if not whole:
            self._recorder.add("stuck", what=f"the cluster was not whole {REPAIR_S} s after healing: {status}")
        return whole

    def _run_interlude(self, interlude):
        if not self.await_whole():
            return False
        stage, start = Stage(self._cluster.status()), now()
        self._play(interlude, 0, stage, self._interlude_draw.random())
        self._recorder.add("interlude", start=start, kind=interlude.kind, masked=interlude.masked)
        recovered = self._await_progress() and self._await_recovery(stage.damaged_roles)
        self._next_interlude = now() + self._between_s
        return recovered

    def _deal(self, name):
        """Deals from a shuffled deck, so that every kind comes up before any comes up again."""
        deck = self._decks[name]
        if not deck:
            deck += [fault for fault in self._faults for _ in range(fault.weight)]
            self._draw.shuffle(deck)
        return deck.pop()

    def _play(self, fault, delay_s, stage, seed):
        time.sleep(delay_s)
        self._load.rush(0.6)
        time.sleep(0.3)
        scene, start = Scene(self._cluster, self._load, stage, random.Random(seed)), now()
        try:
            fault.do(scene, fault.role)
        except Taken:
            return None
        finally:
            scene.release()
        self._recorder.add("fault", kind=fault.kind, victims=scene.victims, start=start)
        return fault.kind

    def _await_progress(self):
        healed = now()
        while self._load.last_probe_sent < healed:
            if now() > healed + PROGRESS_WAIT_S:
                return False
            time.sleep(0.05)
        time.sleep(0.5)
        return True

    def _await_recovery(self, damaged_roles):
        if damaged_roles - {"worker"} and not self.await_whole():
            return False
        return "datanode" not in damaged_roles or await_repair(self._cluster.program, self._recorder)

    def _await_whole(self, seconds):
        deadline = now() + seconds
        while not (whole := self._cluster.is_whole(status := self._cluster.status())) and now() < deadline:
            time.sleep(0.2)
        return whole, status
