"""Runs all the workloads at once, and winds them down with a last look at everything."""

import contextlib
import itertools
import random
import threading
import time
import traceback
from collections.abc import Callable
from typing import Any

from content import GROUPS, MAIN_USER
from load.analysts import Analysts
from load.archive import Archive
from load.backups import Backups
from load.busy_tree import BusyTree
from load.clients import Client, PythonClient
from load.duels import duel
from load.flood import flood
from load.generation import Generation
from load.harsh import Harsh
from load.jobs import Job
from load.ledgers import Ledgers
from load.lull import Lull
from load.mounts import HARSH_RACES, HOLDING_RACES, PAGE_AND_LOCK_RACES, RACES, TURN_RACES, VERSION_RACES, Mount, race
from load.objects import Objects
from load.operations import Operations
from load.patching import Patching
from load.quiet import QuietTrees
from load.scattering import Scattering
from load.scripts import Scripts
from load.snapshots import Snapshots
from load.streams import Streams
from load.table import OWNERS
from load.transaction import Alone, AtSnapshot, Labelled, Mounted, OnMount, UnderRun
from load.unpacking import Unpacking
from load.users import Keys, User
from record import now

THREADS_PER_CLIENT = 5
THREADS_PER_MOUNT = 3
JOBS_AT_ONCE = 3
THINK_S = 0.12
TXNS_PER_GENERATION = 600
GENERATIONS_KEPT = 12
SLEEPERS, SLEEP_S = 12, 30
# A new coordinator forgets no version until the sleepers' leases have run out, so some snapshots must live far longer.
SNAPSHOT_PAUSES_S = [4, 30, 60]
WIND_DOWN_S = 180


class GivenUp(Exception):
    """The run is over, and whatever still waits never will finish."""


class Load:
    """`program` is the administrator's, on a host that no fault touches. `exposed` maps the other clients' names to
    their programs, and `mounting` does so for everyday mounts; those are run with ordinary users' keys. If `mounting` is
    empty, nothing is mounted at all. The client that is named `python` uses the package in the folder `package`.
    `keys_of_mounting_stage` are lines for a spec, which send tasks to workers where they can mount."""

    def __init__(self, recorder, program, exposed, mounting, seed, package=None, keys_of_mounting_stage=""):
        self.recorder, self.program, self.keys_of_mounting_stage = recorder, program, keys_of_mounting_stage
        self.keys = keys = Keys(program)
        hosts = zip(GROUPS, itertools.cycle(exposed.values()))
        self.users = {user: User(user, keys.program(user, host), self) for user, host in hosts if user != MAIN_USER}
        exposed = {name: keys.program(MAIN_USER, host) for name, host in exposed.items()}
        mounting = {name: keys.program(MAIN_USER, host) for name, host in mounting.items()}
        self.name = f"check-{seed}-{int(time.time())}"
        self.root = f"/{self.name}"
        self.clients = [
            PythonClient(name, runs, recorder, package) if name == "python" else Client(name, runs, recorder)
            for name, runs in exposed.items()
        ]
        self.mounts = [Mount(name, runs, recorder) for name, runs in mounting.items()]
        self.observer = Client("observer", keys.program(MAIN_USER, program), recorder)
        self.administrator, self._prober = Client("admin", program, recorder), Client("prober", program, recorder)
        self._sleepers = [Client(f"sleeper{n + 1}", program, recorder) for n in range(SLEEPERS)]
        self.last_probe_sent, self.lull = 0, Lull()
        self._running_jobs, self._newest_job = set(), 0
        self._draw = random.Random(seed)
        self._stopping, self._given_up = threading.Event(), threading.Event()
        self._rush_until = self._flood_until = 0
        self._threads = []
        self._lock = threading.Lock()
        self._first, self._current, self._retired = None, None, []
        self._patching, self.operations = Patching(self), None
        self.archive, self.scripts = Archive(self), None
        self._ledgers = Ledgers(f"{self.root}/ledgers")
        self._generation_numbers, self._race_numbers = itertools.count(), itertools.count()

    def start(self, harsh=False, operations=False, streams=False, scripts=False, archive=False, backups=False, snapshots=False):
        self.recorder.add("load", mounts=len(self.mounts), clients=[client.name for client in self.clients])
        self._first = self._current = self._new_generation()
        self._build_ledgers()
        for client in self.clients:
            for _ in range(THREADS_PER_CLIENT):
                self._repeat(self._quick, client)
            for work in [self._slow, self._slow, self._under_run]:
                self._repeat(work, client)
        for sleeper in self._sleepers:
            self._repeat(self._sleep, sleeper, mostly_sleeps=True)
        for mount in self.mounts:
            for _ in range(THREADS_PER_MOUNT):
                self._repeat(self._on_mount, mount)
        for work in [self._mounted, self._mounted, self._patch_mounted] if self.mounts else []:
            self._repeat(work)
        for names in [RACES, PAGE_AND_LOCK_RACES] if self.mounts else []:
            self._repeat(self._race, names)
        for owner, client in zip(range(OWNERS), itertools.cycle(self.clients)):
            self._repeat(self._patch, client)
            self._repeat(self._patch_slowly, client)
            self._repeat(self._patch_own, client, owner)
        for work in [self._patch_by_commands, self._patch_by_job]:
            self._repeat(work)
        for pause_s in SNAPSHOT_PAUSES_S:
            self._repeat(self._at_snapshot, pause_s, mostly_sleeps=True)
        for work in [self._probe, self._outlive_abort, self._turn_over, self._tidy, *[self._run_job] * JOBS_AT_ONCE]:
            self._repeat(work)
        for client in self.clients:
            self._repeat(self._patch_ledgers, client)
            self._repeat(self._browse_ledgers, client, 0)
            self._repeat(self._browse_ledgers, client, 1, mostly_sleeps=True)
        for work in [self._patch_ledgers_under_run, self._flood]:
            self._repeat(work)
        analysts = Analysts(self)
        analysts.build()
        for work in analysts.workloads() + Harsh(self).workloads() * harsh:
            self._repeat(work)
        if harsh and self.mounts:
            self._repeat(self._race, HARSH_RACES)
        if operations:
            self.recorder.add("operations_begun")
            self.operations = Operations(self)
            self.operations.build()
            for work in self.operations.workloads():
                self._repeat(work)
        # Last, so that a seed deals the other workloads what it always did.
        if self.mounts:
            self._repeat(self._race_holding, HOLDING_RACES)
            self._repeat(self._race_holding, VERSION_RACES)
        if streams:
            self.recorder.add("streams_begun")
            for work in Streams(self).workloads():
                self._repeat(work, mostly_sleeps=True)
        if scripts:
            self.recorder.add("scripts_begun")
            self.scripts = Scripts(self)
            for work in self.scripts.workloads():
                self._repeat(work)
        if archive:
            self.recorder.add("archive_begun")
            for work in self.archive.workloads():
                self._repeat(work)
        if backups or snapshots:
            self._repeat((tree := BusyTree(self)).change)
        if backups:
            self.recorder.add("backups_begun")
            for work in Backups(self, tree).workloads():
                self._repeat(work)
        if snapshots:
            self.recorder.add("snapshots_begun")
            for work in Snapshots(self, tree).workloads():
                self._repeat(work)
        self._repeat(self._duel)

    def start_newest(self, fast_paths: bool, gateways: Any) -> None:
        """Call after `start`. These workloads need format 8, and so wait for an upgrade to be finalized."""

        def begin() -> None:
            while not self.has_newest_format():
                if self._stopping.wait(0.5):
                    return
            workloads = []
            if fast_paths:
                workloads += QuietTrees(self).workloads() + Scattering(self).workloads()
                workloads += [*Unpacking(self).workloads(), (self._race, TURN_RACES)] if self.mounts else []
            if gateways:
                (objects := Objects(self, gateways)).build()
                workloads += objects.workloads()
            for work, *args in workloads:
                self._repeat(work, *args)

        if fast_paths:
            self.recorder.add("fast_paths_begun", mounts=len(self.mounts))
        if gateways:
            self.recorder.add("gateways_begun")
        self.once(begin)

    def has_newest_format(self) -> bool:
        return not self.operations or self.operations.finalized.is_set()

    def once(self, work: Callable, *args: Any) -> None:
        """Does it beside the workloads. `finish` waits for it."""
        self._spawn(work.__name__, lambda: work(*args))

    def rush(self, seconds):
        """Drops the pauses between transactions, so that a fault finds many commits in flight."""
        self._rush_until = now() + seconds

    def flood(self, seconds):
        self._flood_until = now() + seconds

    def await_jobs(self, count, seconds, circumstance):
        """Waits for the jobs that are running and the next `count` to end, and records it if they do not."""
        last, deadline = self._newest_job + count, now() + seconds
        while (late := [n for n in self._running_jobs.copy() if n <= last]) or self._newest_job < last:
            if now() > deadline:
                return self.recorder.add(
                    "stuck", what=f"the jobs {late} had not ended after {seconds} s {circumstance}"
                )
            time.sleep(0.1)

    def rest(self, seconds):
        if self._given_up.wait(seconds):
            raise GivenUp

    def insist(self, op, client=None, **fields):
        while not (reply := (client or self.observer).call(op, **fields))["ok"] and reply["error"] != "not_found":
            self.rest(0.5)
        return reply

    def remove(self, path):
        """Whoever owns it."""
        self.insist("remove", self.administrator, path=path, recursive=True)

    def job_state(self, name):
        return (self.observer.program.report("job", "status", name) or {}).get("state")

    def finish(self):
        """Call when all faults are healed. Lets the workloads end, and reads everything for the last time."""
        self._stopping.set()
        timer = threading.Timer(WIND_DOWN_S, self._given_up.set)
        timer.daemon = True
        timer.start()
        for thread in self._threads:
            thread.join()
        for generation in [self._current, *self._retired]:
            if not any(self._audit(generation) for _ in range(3)):
                self.recorder.add("unreadable", path=generation.root)
                break  # The run has failed, and each of the rest might take minutes to say so again.
        else:
            audits = (Labelled(self.recorder, self.observer, "audit").perform(self._ledgers.audit) for _ in range(3))
            if "committed" not in audits:
                self.recorder.add("unreadable", path=f"{self.root}/ledgers")
        if self.operations and self.operations.finalized.is_set():
            with contextlib.suppress(GivenUp):  # The record then lacks its `usage`, which fails the run.
                self.operations.recount()
        if self.scripts:
            self.once(self.scripts.retire, now())
            self._threads[-1].join()
        timer.cancel()

    def close(self):
        self._stopping.set()
        self._given_up.set()
        unexposed: list = [*self._sleepers, self.observer, self._prober, self.administrator]
        for client in [*self.clients, *self.mounts, *self.users.values(), *unexposed]:
            client.kill()  # type: ignore[attr-defined]

    def _repeat(self, work, *args, mostly_sleeps=False):
        draw = random.Random(self._draw.random())

        def loop() -> None:
            while not self._stopping.is_set():
                with self.lull.piece_of_work(awaited=not mostly_sleeps):
                    work(draw, *args)

        self._spawn(work.__name__, loop)

    def _spawn(self, name: str, work: Callable[[], None]) -> None:
        def guarded() -> None:
            try:
                work()
            except GivenUp:
                self.recorder.add("stuck", what=f"{name.strip('_')} had not ended {WIND_DOWN_S} s after the last fault")
            except Exception:
                self.recorder.add("harness_error", trace=traceback.format_exc())

        self._threads.append(threading.Thread(target=guarded, daemon=True))
        self._threads[-1].start()

    # Workloads. Each call does one piece of work.

    def _quick(self, draw, client):
        if now() > self._rush_until:
            time.sleep(draw.uniform(0, 2 * THINK_S))
        with self._generation() as generation:
            if draw.random() < 0.08:
                return self._settle(generation, draw, Alone(self.recorder, client, "alone"), [generation.append])
            steps = generation.reading_steps(draw) if draw.random() < 0.25 else generation.mixed_steps(draw)
            if draw.random() < 0.1:
                steps.append(self._ask_meanwhile)
            self._settle(generation, draw, Labelled(self.recorder, client, "quick"), steps, commit=draw.random() < 0.95)

    def _slow(self, draw, client):
        """Stays open, with blocks stored or a snapshot held, through whatever faults come."""

        def linger(txn, _draw):
            txn.flush()
            self._stopping.wait(draw.uniform(0, 4))

        with self._generation() as generation:
            steps = draw.choice([generation.blind_steps, generation.reading_steps, generation.mixed_steps])(draw)
            steps = [part for step in steps for part in (step, linger)]
            self._settle(generation, draw, Labelled(self.recorder, client, "slow"), steps)

    def _under_run(self, draw, client):
        self._stopping.wait(draw.uniform(0, 2))
        with self._generation() as generation:
            txn = UnderRun(self.recorder, client, "run")
            self._settle(generation, draw, txn, generation.mixed_steps(draw), commit=draw.random() < 0.9)

    def _mounted(self, draw):
        def linger(_txn, _draw):
            self._stopping.wait(draw.choice([0, 0, 0, 0.3, 1.5]))

        self._stopping.wait(draw.uniform(0, 0.5))
        with self._generation() as generation:
            steps = draw.choice([generation.blind_steps, generation.reading_steps, generation.mixed_steps])(draw)
            steps = [part for step in steps for part in (step, linger)]
            txn = Mounted(self.recorder, draw.choice(self.clients), "mounted")
            self._settle(generation, draw, txn, steps, commit=draw.random() < 0.85)

    def _on_mount(self, draw, mount):
        if now() > self._rush_until:
            time.sleep(draw.uniform(0, 2 * THINK_S))
        with self._generation() as generation:
            txn = OnMount(self.recorder, mount, hold_s=draw.uniform(0, 3) if draw.random() < 0.1 else 0)
            self._settle(generation, draw, txn, [generation.single_step(draw)])

    def _race(self, draw, names):
        self._stopping.wait(draw.uniform(0, 0.6))
        folder = f"{self.root}/race-{next(self._race_numbers)}"
        if self.observer.call("mkdir", path=folder)["ok"]:
            race(self.recorder, draw, names, self.mounts, folder)
        self._remove(folder)

    def _race_holding(self, draw: random.Random, names: list[str]) -> None:
        """Locks are promised to outlast a failover only once an upgrade is finalized."""
        if not self.operations or self.operations.finalized.wait(0.5):
            self._race(draw, names)

    def _at_snapshot(self, draw, pause_s):
        """Reads a named snapshot now and then, while its files are overwritten and faults come and go."""

        def linger(_txn, _draw):
            self._stopping.wait(draw.uniform(0, pause_s))

        with self._generation() as generation:
            steps = [part for step in generation.snapshot_steps(draw) for part in (linger, step)]
            self._settle(generation, draw, AtSnapshot(self.recorder, self.observer, "snapshot"), steps)

    def _sleep(self, draw, sleeper):
        """Is paused for longer than its lease while it holds tickets, then writes on and tries to commit."""

        def doze(txn, _draw):
            txn.flush()
            sleeper.pause()
            self._stopping.wait(SLEEP_S)
            self._ask(txn.txid)
            sleeper.resume()

        self._stopping.wait(draw.uniform(0, 3))
        self._interrupted(draw, sleeper, "sleeper", doze)

    def _outlive_abort(self, draw):
        """Is aborted by an administrator while it holds tickets, then writes on and tries to commit."""

        def be_aborted(txn, _draw):
            txn.flush()
            start = now()
            if self.program.run("txn", "abort", txn.txid)[0] == 0:
                self.recorder.add("outcome", txid=txn.txid, start=start, state="aborted", error=None)
            self._ask(txn.txid)

        self._stopping.wait(draw.uniform(0, 4))
        self._interrupted(draw, draw.choice(self.clients), "outlives abort", be_aborted)

    def _interrupted(self, draw, client, purpose, interruption):
        with self._generation() as generation:
            afterwards = generation.blind_steps(draw) if draw.random() < 0.5 else []
            steps = [*generation.blind_steps(draw), interruption, *afterwards]
            self._settle(generation, draw, Labelled(self.recorder, client, purpose), steps)

    def _patch(self, draw, client):
        if now() > self._rush_until:
            time.sleep(draw.uniform(0, THINK_S))
        with self._young_or_old(draw) as generation:
            steps = generation.table.shared_steps(draw)
            if generation is not self._first and draw.random() < 0.4:
                steps.insert(draw.randrange(len(steps)), draw.choice([generation.append, generation.read_list]))
            self._settle(generation, draw, Labelled(self.recorder, client, "patch"), steps)

    def _patch_slowly(self, draw, client):
        """Stops once, so that rivals commit and coordinators change between what it has read and its commit."""
        with self._young_or_old(draw) as generation:
            steps = generation.table.shared_steps(draw)
            steps.insert(draw.randint(1, len(steps)), lambda *_: self._stopping.wait(draw.uniform(0, 2)))
            self._settle(generation, draw, Labelled(self.recorder, client, "patch"), steps)

    def _patch_own(self, draw, client, owner):
        with self._young_or_old(draw) as generation:
            steps = generation.table.own_steps(owner, draw)
            steps.insert(draw.randint(1, len(steps)), lambda *_: self._stopping.wait(draw.uniform(0, 1)))
            self._settle(generation, draw, Labelled(self.recorder, client, "apart"), steps)

    def _patch_mounted(self, draw):
        self._stopping.wait(draw.uniform(0, 1))
        with self._young_or_old(draw) as generation:
            txn = Mounted(self.recorder, draw.choice(self.clients), "mounted")
            self._settle(generation, draw, txn, generation.table.shared_steps(draw))

    def _patch_by_commands(self, draw):
        self._stopping.wait(draw.uniform(0, 0.5))
        with self._young_or_old(draw) as generation:
            self._patching.under_run(draw.choice(self.clients).program, generation.table.path)

    def _patch_by_job(self, draw):
        self._stopping.wait(draw.uniform(0, 1))
        with self._young_or_old(draw) as generation:
            self._patching.as_job(generation.table.path)

    def _patch_ledgers(self, draw, client):
        if now() > self._rush_until:
            time.sleep(draw.uniform(0, 2 * THINK_S))
        steps = self._ledgers.patching_steps(draw)
        if draw.random() < 0.1:
            steps.insert(draw.randint(1, len(steps)), lambda *_: self._stopping.wait(draw.uniform(0, 1)))
        self._settle(self._current, draw, Labelled(self.recorder, client, "ledger"), steps)

    def _patch_ledgers_under_run(self, draw):
        self._stopping.wait(draw.uniform(0, 1))
        kind, purpose = (Mounted, "mounted") if self.mounts and draw.random() < 0.5 else (UnderRun, "run")
        txn = kind(self.recorder, draw.choice(self.clients), purpose)
        self._settle(self._current, draw, txn, self._ledgers.patching_steps(draw))

    def _browse_ledgers(self, draw, client, pause_s):
        """Only reads. With pauses it keeps one snapshot for up to a minute, while its files are overwritten."""

        def linger(_txn, _draw):
            self._stopping.wait(draw.uniform(0, pause_s))

        if now() > self._rush_until:
            time.sleep(draw.uniform(0, 1))
        steps = [part for step in self._ledgers.reading_steps(draw) for part in (step, linger)]
        self._settle(self._current, draw, Labelled(self.recorder, client, "browse"), steps)

    def _build_ledgers(self):
        while Labelled(self.recorder, self.observer, "arrange").perform(self._ledgers.build) != "committed":
            self.rest(0.2)
        for command in self._ledgers.links():
            while self.observer.program.run(*command)[0] != 0:
                self.rest(0.2)

    def _duel(self, draw: random.Random) -> None:
        self._stopping.wait(draw.uniform(0, 0.5))
        duel(self, draw, lambda txn, steps: self._settle(self._current, draw, txn, steps))

    def _flood(self, draw):
        self._stopping.wait(0.1)
        if now() < self._flood_until:
            flood(self, f"{self.root}/flood-{draw.getrandbits(48)}", self._flood_until)

    def _run_job(self, draw):
        with self._lock:
            number = self._newest_job = self._newest_job + 1
            self._running_jobs.add(number)
        Job(self, number, draw).perform()
        self._running_jobs.remove(number)

    def _probe(self, _draw):
        """Writes one small block after another. The gaps between successes are the stalls."""
        sent = now()
        if self._prober.call("write", path=f"{self.root}/probe", offset=0, data=b"probe")["ok"]:
            # No judge reads these. They tell a slow write from a rig that was slow to send or to record it.
            self.recorder.add("probe", sent=sent, answered=now())
            self.last_probe_sent = sent
        time.sleep(0.04)

    # Outcomes.

    def _settle(self, generation, draw, txn, steps, commit=True):
        """Performs a transaction, and does not return while it might yet commit."""
        result = txn.perform(lambda txn: [step(txn, draw) for step in steps], commit)
        if txn.wrote and txn.txid:
            while result == "unknown" and self._ask(txn.txid) not in ("committed", "aborted"):
                self.rest(0.5)
            if result == "unknown" or draw.random() < 0.05:
                self._ask(txn.txid)
                generation.sampled_txids.append(txn.txid)
        elif txn.txid and result == "committed":
            # It only read. All of these are asked about later, since only the last before a failover are at risk.
            if draw.random() < 0.05:
                self._ask(txn.txid)
            generation.sampled_txids.append(txn.txid)
        if result not in ("committed", "conflict"):
            time.sleep(0.05)

    def _ask(self, txid):
        start = now()
        reply = self.observer.call("outcome", txid=txid)
        self.recorder.add("outcome", txid=txid, start=start, state=reply.get("state"), error=reply.get("error"))
        return reply.get("state")

    def _ask_meanwhile(self, txn, _draw):
        """Races a question about the outcome against the commit."""
        if txn.wrote:
            threading.Thread(target=self._ask, args=[txn.txid], daemon=True).start()

    # Generations.

    @contextlib.contextmanager
    def _generation(self, ages=True):
        with self._lock:
            generation = self._current
            generation.begun += ages
            generation.users += 1
        try:
            yield generation
        finally:
            with self._lock:
                generation.users -= 1

    def _young_or_old(self, draw):
        """A young table still has its hole. The first is patched all through the run, and so compacted and pruned."""
        return contextlib.nullcontext(self._first) if draw.random() < 0.5 else self._generation(ages=False)

    def _new_generation(self):
        while True:
            generation = Generation(f"{self.root}/{next(self._generation_numbers)}")
            if Labelled(self.recorder, self.observer, "arrange").perform(generation.build) == "committed":
                return generation
            self.rest(0.2)

    def _turn_over(self, _draw):
        self._stopping.wait(0.1)
        if self._current.begun >= TXNS_PER_GENERATION:
            fresh = self._new_generation()
            with self._lock:
                self._retired.append(self._current)
                self._current = fresh

    def _tidy(self, draw):
        """Audits generations that nobody uses any more, and removes some. The first stays for the whole run."""
        self._stopping.wait(0.5)
        with self._lock:
            idle = [generation for generation in self._retired if generation.users == 0]
        for generation in idle:
            if not generation.audited and self._audit(generation) and draw.random() < 0.5:
                generation.has_sheets = False
                self._remove(f"{generation.root}/sheets")
        if len(idle) > GENERATIONS_KEPT and self._audit(generation := draw.choice(idle[1:])):
            with self._lock:
                self._retired.remove(generation)
            self._remove(generation.root)

    def _audit(self, generation):
        if Labelled(self.recorder, self.observer, "audit").perform(generation.audit) != "committed":
            return False
        for txid in generation.sampled_txids:
            self._ask(txid)
        generation.audited = True
        return True

    def _remove(self, path):
        while self.observer.call("remove", path=path, recursive=True).get("error") not in (None, "not_found"):
            self.rest(0.5)
