"""The cluster, each node a process with a disk of its own, and everything that is done to it."""

import contextlib
import errno
import json
import os
import random
import shutil
import signal
import subprocess
import threading
import time


PACTFS = os.path.abspath(os.environ["PACTFS"])
now = time.monotonic
NAMENODES, ARBITERS = ["nn1", "nn2", "nn3"], ["arb1", "arb2"]
DATANODES, SCHEDULERS, WORKERS = [f"dn{n}" for n in range(1, 7)], ["sched1", "sched2"], ["worker1", "worker2", "worker3"]
NODES = NAMENODES + ARBITERS + DATANODES + SCHEDULERS + WORKERS
PORT = {name: 7000 + 10 * n for n, name in enumerate(NODES)}
GID = {name: 41000 + n for n, name in enumerate(NODES)}  # The packet filter tells senders apart by it.
# A machine's workers share one table of accounts, so runs side by side would use a fixed range up. This takes nothing from the seed.
FIRST_ACCOUNT = 1_700_000_000 + 1000 * random.SystemRandom().randrange(400_000)
USERS = ["ada", "bob", "cyd"]
DISK_MIB = 900


class Log:
    def __init__(self, path):
        self.file, self.lock = open(path, "a"), threading.Lock()

    def __call__(self, event, **fields):
        line = json.dumps({"event": event, "at": now(), **fields}, separators=(",", ":")) + "\n"
        with self.lock:
            self.file.write(line)
            self.file.flush()


def sh(*words, **options):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, **options)


def pactfs(home, user, *words, stdin=b"", limit=150, kill_after=None, by=signal.SIGKILL, env=None):
    """Runs a command, and gives what the record keeps of it, and its stdout."""
    key = home / "keys/client.toml" if user == "admin" else home / f"{user}.toml"
    start = now()
    child = subprocess.Popen([PACTFS, *map(str, words)], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                             env={**os.environ, "PACTFS_CLUSTER": str(key), **(env or {})}, start_new_session=True)
    ended, signalled = None, False
    try:
        out, err = child.communicate(stdin, timeout=kill_after or limit)
    except subprocess.TimeoutExpired:
        os.killpg(child.pid, by)
        signalled = True
        try:
            out, err = child.communicate(timeout=limit)
            ended = "stuck" if not kill_after else "killed" if child.returncode not in (0, 1, 3) else None
        except subprocess.TimeoutExpired:
            os.killpg(child.pid, signal.SIGKILL)
            (out, err), ended = child.communicate(), "stuck"
    return {"start": start, "end": now(), "exit": ended or child.returncode, "said": err.decode(errors="replace")[-700:], **({"signalled": by} if signalled else {})}, out


class Cluster:
    def __init__(self, home, log, block_size, namenode_mib):
        self.home, self.log = home, log
        self.process, self.paused, self.cuts, self.lock = {}, set(), [], threading.RLock()
        self.datanode_mib = DISK_MIB
        at = lambda names: ",".join(f"127.0.0.1:{PORT[name]}" for name in names)
        sh(PACTFS, "init", "--dir", home / "keys", "--namenode", at(NAMENODES), "--arbiter", at(ARBITERS), "--scheduler", at(SCHEDULERS),
           "--datanodes", len(DATANODES), "--workers", len(WORKERS), "--block-size", block_size)
        for name in NAMENODES + DATANODES + WORKERS:
            self.disk(name).mkdir()
            sh("mount", "-t", "tmpfs", "-o", f"size={namenode_mib if name in NAMENODES else DISK_MIB}m,mode=755", "promises", self.disk(name))
        for name in NODES:
            self.start(name)
        for user in USERS:
            assert self.admin("user", "add", user, "--group", "lab", "--out", home / f"{user}.toml")[0]["exit"] == 0
        assert self.admin("user", "add", "eve", "--out", home / "eve.toml")[0]["exit"] == 0
        self.mounts = {}

    def disk(self, name):
        return self.home / name

    def data(self, name):
        return self.disk(name) / "data"

    def admin(self, *words, **options):
        return pactfs(self.home, "admin", *words, **options)

    def status(self):
        try:
            return json.loads(self.admin("status", "--json", "--timeout", "3s", limit=20)[1])
        except ValueError:
            return {}

    def start(self, name):
        role = {"nn": "namenode", "ar": "arbiter", "dn": "datanode", "sc": "scheduler", "wo": "worker"}[name[:2]]
        words = [PACTFS, role, "--config", self.home / f"keys/nodes/{name}.toml", "--listen", f"127.0.0.1:{PORT[name]}", "--threads", 3]
        if role in ("namenode", "datanode", "worker"):
            words += ["--data", self.data(name)]
        if role in ("datanode", "worker"):
            words += ["--advertise", f"127.0.0.1:{PORT[name]}", "--host", "host" + name[-1]]
        if role == "datanode":
            words += ["--rack", f"r{int(name[-1]) % 3}"]
        if role == "worker":
            first = FIRST_ACCOUNT + 100 * int(name[-1])
            words += ["--slots", 5, "--task-accounts", f"{first}-{first + 99}"]
        with self.lock, open(self.home / f"logs/{name}.log", "ab") as out:
            self.process[name] = subprocess.Popen(list(map(str, words)), stdout=out, stderr=out, stdin=subprocess.DEVNULL,
                                                  group=GID[name], start_new_session=True, env={**os.environ, "PACTFS_OPEN_TOP_FOLDER": "true"})

    def mount(self, name, user):
        (self.home / name).mkdir()
        with open(self.home / f"logs/{name}.log", "ab") as out:
            self.mounts[name] = subprocess.Popen([PACTFS, "mount", "--cluster", self.home / f"{user}.toml", self.home / name],
                                                 stdout=out, stderr=out, start_new_session=True)
        for _ in range(300):
            if os.path.ismount(self.home / name):
                return
            time.sleep(0.1)
        raise RuntimeError("no mount")

    def kill(self, name):
        with self.lock:
            process = self.process.pop(name, None)
            self.paused.discard(name)
        if process:
            if process.poll() is not None:
                self.died(name, process)
            # A worker ends when its executor has.
            if not self.signal_executor(name, process, signal.SIGKILL):
                process.kill()
            process.send_signal(signal.SIGCONT)
            process.wait()

    def signal_executor(self, name: str, process: subprocess.Popen, number: int) -> bool:
        """A worker's one child does its work. Returns whether there was one."""
        with contextlib.suppress(OSError, ValueError):
            if name in WORKERS and process.poll() is None:
                os.kill(int(open(f"/proc/{process.pid}/task/{process.pid}/children").read()), number)
                return True
        return False

    def signal(self, name, number):
        with self.lock:
            if process := self.process.get(name) or self.mounts.get(name):
                self.signal_executor(name, process, number)
                process.send_signal(number)

    def pause(self, name):
        self.paused.add(name)
        self.signal(name, signal.SIGSTOP)

    def resume(self, name):
        self.paused.discard(name)
        self.signal(name, signal.SIGCONT)

    def wait_stopped(self, name):
        pid = self.process[name].pid
        for _ in range(2000):
            with contextlib.suppress(OSError):
                if all(open(f"/proc/{pid}/task/{t}/stat").read().rsplit(") ", 1)[1][0] in "TZ" for t in os.listdir(f"/proc/{pid}/task")):
                    return
            time.sleep(0.001)

    def died(self, name, process):
        tail = (self.home / f"logs/{name}.log").read_text(errors="replace")[-600:]
        self.log("death", node=name, exit=process.returncode, tail=tail)

    def revive(self):
        """As a service manager would."""
        with self.lock:
            for name, process in list(self.process.items()):
                if process.poll() is not None:
                    self.died(name, process)
                    self.start(name)
            for name, process in list(self.mounts.items()):
                if process.poll() is not None:
                    self.died(name, self.mounts.pop(name))

    def filter(self, add=(), remove=()):
        """A cut is (sender, receiver), where None stands for anybody."""
        with self.lock:
            self.cuts += add
            for cut in remove:
                self.cuts.remove(cut)
            rules = "".join((f"meta skgid {GID[a]} " if a else "") + (f"tcp dport {PORT[b]}-{PORT[b] + 1} " if b else "") + "meta mark set 1\n" for a, b in self.cuts)
            sh("nft", "-f", "-", input=("flush ruleset\ntable inet promises {\nchain o { type filter hook output priority 0;\n" + rules +
                                        "}\nchain i { type filter hook input priority 0;\nmeta mark 1 drop\n}\n}\n").encode())

    def fill(self, name):
        with open(self.disk(name) / "ballast", "ab") as ballast:
            step = 1 << 26
            while step >= 4096:
                try:
                    os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, step)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    step //= 4

    def make_room(self, name):
        (self.disk(name) / "ballast").unlink()

    def back_up(self, name):
        """A copy of a frozen node's folder, as a snapshot of its disk would be."""
        backup = self.home / f"backups/{name}"
        shutil.rmtree(backup, ignore_errors=True)
        self.pause(name)
        self.wait_stopped(name)
        try:
            sh("cp", "-a", "--sparse=always", self.data(name), backup)
        finally:
            self.resume(name)

    def replace_disk(self, name, old):
        shutil.rmtree(self.data(name), ignore_errors=True)
        if old and (backup := self.home / f"backups/{name}").exists():
            sh("cp", "-a", "--sparse=always", backup, self.data(name))

    def used(self, name):
        space = os.statvfs(self.disk(name))
        return (space.f_blocks - space.f_bfree) * space.f_frsize

    def grow_disks(self):
        """The workload keeps what it writes, and a drain moves a datanode's blocks to the only other one in its rack. So disks stay two thirds empty."""
        wanted_mib = 3 * sum(map(self.used, DATANODES)) // len(DATANODES) >> 20
        if wanted_mib > self.datanode_mib:
            self.datanode_mib = wanted_mib
            for name in DATANODES:
                sh("mount", "-o", f"remount,size={wanted_mib}m", self.disk(name))
            self.log("disks_grown", mib=wanted_mib)

    def stop(self):
        for name, process in self.mounts.items():
            process.send_signal(signal.SIGCONT)
            process.terminate()
            with contextlib.suppress(subprocess.TimeoutExpired):
                process.wait(5)
            subprocess.run(["umount", "-f", "-l", self.home / name], capture_output=True)
            process.kill()
        for name in list(self.process):
            self.kill(name)


class Nemesis:
    """Each fault is written down with the nodes that it struck, and when it began and ended. The judge decides what that excuses."""

    def __init__(self, cluster, log, seed, only):
        self.cluster, self.log, self.draw, self.count = cluster, log, random.Random(seed), 0
        self.scenes = {name[6:]: getattr(self, name) for name in dir(self) if name.startswith("scene_")}
        self.deck, self.only = [], only

    @contextlib.contextmanager
    def fault(self, kind, nodes):
        start = now()
        try:
            yield
        finally:
            self.log("fault", kind=kind, nodes=nodes, start=start, end=now())

    def who(self, role, avoid=()):
        status = self.status
        coordinator = status.get("coordinator") or "nn1"
        names = {"coordinator": [coordinator], "replica": [n for n in NAMENODES if n != coordinator], "namenode": NAMENODES,
                 "arbiter": [status.get("arbiter") or "arb1"], "datanode": DATANODES, "scheduler": [status.get("scheduler") or "sched1"],
                 "worker": WORKERS, "mount": ["mountA", "mountB"]}[role]
        names = [n for n in names if n not in avoid]
        return self.draw.choice(names) if names else None

    def strike(self, how, name, seconds):
        cluster = self.cluster
        with self.fault(how, [name]):
            if how == "pause":
                cluster.pause(name)
                time.sleep(seconds)
                cluster.resume(name)
            elif how in ("cut", "link"):
                others = [None] if how == "cut" else [self.draw.choice([n for n in NAMENODES + ARBITERS if n != name])]
                cuts = [cut for other in others for cut in ((name, other), (other, name))]
                cluster.filter(add=cuts)
                time.sleep(seconds)
                cluster.filter(remove=cuts)
            elif how == "full":
                cluster.fill(name)
                time.sleep(seconds)
                cluster.make_room(name)
            else:
                cluster.kill(name)
                if how in ("old", "empty"):
                    cluster.replace_disk(name, how == "old")
                time.sleep(seconds)
                cluster.start(name)

    def together(self, *plans):
        """Each plan is (delay, function, arguments...)."""
        def later(delay, function, *arguments):
            time.sleep(delay)
            function(*arguments)
        threads = [threading.Thread(target=later, args=plan) for plan in plans]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

    def operate(self, *words, limit=150):
        done, out = self.cluster.admin(*words, limit=limit)
        self.log("admin", words=list(map(str, words)), out=out.decode(errors="replace")[-3000:], **done)
        return done["exit"] == 0

    def safe(self):
        if not self.operate("admin", "wait-safe", limit=200):
            raise RuntimeError("wait-safe failed, so no further disk may be taken")
        self.status = self.cluster.status()

    def seconds(self):
        return self.draw.choice([0, 0.3, 0.8, 1.5, 3, 3, 5])

    def random_plans(self, count, avoid, roles=("coordinator", "coordinator", "replica", "arbiter", "datanode", "scheduler", "worker", "worker", "mount"), spread=1.5):
        plans = []
        for _ in range(count):
            role = self.draw.choice(roles)
            if name := self.who(role, avoid):
                avoid.append(name)
                hows = ["pause"] if role == "mount" else ["kill", "kill", "pause", "pause", "cut"] + ["link"] * (name in NAMENODES) + ["empty"] * (role == "worker")
                plans.append((self.draw.uniform(0, spread), self.strike, self.draw.choice(hows), name, self.seconds()))
        return plans

    def scene_one(self):
        self.together(*self.random_plans(1, [], spread=0))

    def scene_coordinator(self):
        self.strike(self.draw.choice(["kill", "pause", "cut"]), self.who("coordinator"), self.seconds())

    def scene_several(self):
        self.together(*self.random_plans(self.draw.choice([2, 3, 4]), []))

    def scene_in_doubt(self):
        """A replica stops voting, and then the coordinator goes."""
        self.together((0, self.strike, "pause", self.who("replica"), self.draw.uniform(0.4, 3)),
                      (self.draw.uniform(0.05, 0.35), self.strike, self.draw.choice(["kill", "kill", "cut"]), self.who("coordinator"), self.draw.uniform(0.5, 3)))

    def scene_blink(self):
        """All namenodes freeze for longer than an impatient command waits, and then one may die."""
        def freeze(name, dies):
            self.strike("pause", name, seconds)
            if dies:
                self.strike("kill", name, 0)
        seconds, victim = self.draw.uniform(2, 4), self.draw.choice([None, self.who("coordinator"), self.who("replica")])
        self.together(*[(self.draw.uniform(0, 0.03), freeze, name, name == victim) for name in NAMENODES])

    def scene_disks(self):
        self.safe()
        names = self.draw.choice([[self.who("coordinator")], [self.who("replica")], [self.who("datanode")],
                                  [self.who("namenode"), self.who("datanode")], [self.who("coordinator"), self.who("datanode")]])
        plans = [(0, self.strike, self.draw.choice(["old", "empty"]), name, self.draw.choice([0, 0.5, 2])) for name in names]
        self.together(*plans, *self.random_plans(self.draw.choice([0, 1, 2]), names))

    def scene_back_up(self):
        for name in [self.who("namenode"), self.who("datanode")]:
            with self.fault("pause", [name]):
                self.cluster.back_up(name)

    def scene_everything(self):
        lost = []
        if self.draw.random() < 0.5:
            self.safe()
            lost = [self.who("namenode"), self.who("datanode")]
        with self.fault("kill", NODES):
            for name in NODES:
                self.cluster.pause(name)
            for name in NODES:
                self.cluster.kill(name)
            for name in lost:
                with self.fault(how := self.draw.choice(["old", "empty"]), [name]):
                    self.cluster.replace_disk(name, how == "old")
            time.sleep(self.seconds())
            for name in self.draw.sample(NODES, len(NODES)):
                self.cluster.start(name)

    def scene_long(self):
        """Past every lease and grace period."""
        name = self.who(self.draw.choice(["coordinator", "datanode", "worker", "scheduler", "mount"]))
        how = "pause" if name.startswith("mount") else self.draw.choice(["pause", "pause", "cut"])
        self.together((0, self.strike, how, name, 33), *self.random_plans(2, [name], ("datanode", "worker", "scheduler"), 25))

    def scene_outage(self):
        """No coordinator for longer than any client waits."""
        self.together(*[(delay, self.strike, self.draw.choice(["pause", "kill"]), name, 34)
                        for delay, name in ((0, self.who("replica")), (self.draw.choice([0.1, 3]), self.who("coordinator")))])

    def full(self, count):
        names = self.draw.sample(NAMENODES, count)
        plans = [(self.draw.uniform(0, 1), self.strike, "full", name, self.draw.uniform(2, 7)) for name in names]
        if self.draw.random() < 0.5:
            plans.append((self.draw.uniform(0.5, 3), self.strike, self.draw.choice(["kill", "link"]), self.who("namenode"), self.seconds()))
        self.together(*plans)

    def scene_full1(self):
        self.full(1)

    def scene_full2(self):
        self.full(2)

    def scene_full3(self):
        self.full(3)

    def scene_full_datanodes(self):
        self.together(*[(0, self.strike, "full", name, self.draw.uniform(2, 5)) for name in self.draw.sample(DATANODES, self.draw.choice([1, 4, 5, 6]))])

    def scene_copies(self):
        """Freezes all datanodes as soon as a write is acknowledged, and looks on their disks for its bytes."""
        import pactfs as library
        cluster, out = self.cluster, self.draw.sample(DATANODES, self.draw.choice([0, 2, 4, 5]))

        def measure():
            with library.connect(cluster.home / "ada.toml", timeout=6) as fs:
                for _ in range(3):
                    self.count += 1
                    token = f"copies{self.count}"
                    data, start = random.Random(token).randbytes(self.draw.choice([3000, 70000, 200000])), now()
                    try:
                        fs.put(f"/copies/{token}", data)
                    except OSError as error:
                        self.log("copies", token=token, start=start, end=now(), error=type(error).__name__)
                        continue
                    awake = [name for name in DATANODES if name not in cluster.paused and name in cluster.process]
                    for name in awake:
                        cluster.signal(name, signal.SIGSTOP)
                    end = now()
                    with self.fault("pause", awake):
                        holders = {at: [] for at in range(0, len(data) - 48, 65536)}
                        for name in DATANODES:
                            for path in (cluster.data(name) / "segments").iterdir():
                                with contextlib.suppress(ValueError, OSError), open(path, "rb") as file:
                                    at = 0
                                    while at < os.fstat(file.fileno()).st_size:
                                        at = os.lseek(file.fileno(), at, os.SEEK_DATA)
                                        hole = os.lseek(file.fileno(), at, os.SEEK_HOLE)
                                        piece, at = os.pread(file.fileno(), hole - at, at), hole
                                        for offset, found in holders.items():
                                            if name not in found and data[offset:offset + 48] in piece:
                                                found.append(name)
                        for name in awake:
                            if name not in cluster.paused:
                                cluster.signal(name, signal.SIGCONT)
                    self.log("copies", token=token, start=start, end=end, size=len(data), holders=list(holders.values()))

        self.together(*[(0, self.strike, self.draw.choice(["pause", "kill"]), name, 3) for name in out], (0.2, measure))

    def scene_drain(self):
        """After a drain the disk is not needed, so another may be lost at the same moment."""
        self.safe()
        name, done = self.who("datanode"), []
        self.together((0, lambda: done.append(self.operate("admin", "drain", name))),
                      *self.random_plans(self.draw.choice([0, 1, 2]), [name], ("coordinator", "datanode", "replica")))
        if done[0]:
            with self.fault("drained and emptied", [name]):
                self.cluster.kill(name)
                self.cluster.replace_disk(name, False)
                if self.draw.random() < 0.5:
                    time.sleep(2.5)
                    self.operate("admin", "forget", name)
                self.cluster.start(name)
            time.sleep(1)
        self.operate("admin", "undrain", name)

    def scene_forget(self):
        self.safe()
        name = self.who("datanode")
        with self.fault("kill", [name]):
            self.cluster.kill(name)
            time.sleep(2.5)
            done = []
            self.together((0, lambda: done.append(self.operate("admin", "forget", name))),
                          *self.random_plans(self.draw.choice([0, 1]), [name], ("coordinator", "datanode")))
            if not done[0]:  # The only other holder of a block may have been down. Once it is back there is no such excuse.
                deadline = now() + 60
                while now() < deadline and (self.cluster.status().get("datanodes") or {}).get("live") != len(DATANODES) - 1:
                    time.sleep(0.3)
                self.operate("admin", "forget", name)
            time.sleep(self.seconds())
            if (how := self.draw.choice(["same", "old", "empty"])) != "same":
                self.cluster.replace_disk(name, how == "old")
            self.cluster.start(name)

    def scene_rebalance(self):
        self.safe()
        name = self.who("datanode")
        self.operate("admin", "drain", name)
        self.operate("admin", "undrain", name)
        self.together((0, lambda: self.operate("admin", "rebalance", "--within", 1) and self.operate("df", "--json")),
                      *self.random_plans(self.draw.choice([0, 1, 2]), [], ("coordinator", "datanode")))

    def scene_declare_lost(self):
        """A member and the view's arbiter go together. The member may be alive, behind a cut."""
        self.safe()
        name, arbiter, how = self.who("namenode"), self.who("arbiter"), self.draw.choice(["kill", "cut", "pause"])

        def declare():
            if self.operate("admin", "declare-lost", name, limit=40):
                done, _ = pactfs(self.cluster.home, "ada", "put", "-", "/after-declare-lost", "--timeout", "6s", stdin=b"x")
                self.log("after_declare", **done)

        self.together((0, self.strike, how, name, 12), (0, self.strike, "kill", arbiter, 1.5), (3, declare))

    def scene_roster(self):
        """A namenode is removed, and then added again, as the runbooks say."""
        cluster, keys = self.cluster, self.cluster.home / "keys"
        self.safe()
        name = self.who("namenode")
        others = [other for other in NAMENODES if other != name]

        def wait():
            start = now()
            while not ((status := cluster.status()).get("writable") and status["members"] == others and status["arbiter"]):
                if now() - start > 90:
                    raise RuntimeError(f"no view while the roster changes: {status}")
                time.sleep(0.2)

        def restart(names):
            for other in names:
                self.strike("kill", other, 0.2)
                time.sleep(0.5)
                wait()

        with self.fault("kill", [name]):
            cluster.kill(name)
            wait()
            self.operate("node", "remove", "--dir", keys, name)
            restart(others + ARBITERS)
            self.operate("node", "add", "--dir", keys, "namenode", name, "--addr", f"127.0.0.1:{PORT[name]}")
            restart(others + ARBITERS + DATANODES + SCHEDULERS + WORKERS)
            cluster.replace_disk(name, False)
            cluster.start(name)

    def scene_reserve(self):
        """A user takes what little room the namenodes have left, and then removes things while the coordinator fails."""
        import pactfs as library
        cluster, log = self.cluster, lambda *words: self.log("freeing", words=words, **pactfs(self.cluster.home, "ada", *words)[0])
        self.count += 1
        folder = f"/flood{self.count}"
        with self.fault("full", NAMENODES), library.connect(cluster.home / "ada.toml") as fs:
            fs.put(folder + "-file", b"x" * 100000)
            fs.create_snapshot(folder[1:])
            for name in NAMENODES:
                space = os.statvfs(cluster.disk(name))
                with open(cluster.disk(name) / "ballast", "wb") as ballast:
                    os.posix_fallocate(ballast.fileno(), 0, max(1, (space.f_bfree - space.f_blocks // 4) * space.f_frsize - (10 << 20)))
            start, refusals, made = now(), 0, 0
            while refusals < 10 and now() - start < 40:
                try:
                    with fs.transaction() as txn:
                        for n in range(100):
                            txn.mkdir(f"{folder}/{made}/{n:0>200}", parents=True)
                    made += 1
                except library.errors.NoSpace:
                    refusals += 1
                    time.sleep(0.2)
            self.log("flood", start=start, folders=made * 100, refusals=refusals)

            def free():
                log("truncate", "--size", "10", folder + "-file")
                log("snapshot", "delete", folder[1:])
                log("rm", "-r", folder + "-file", *[folder] * bool(made))
            self.together((0.1, free), (0, self.strike, self.draw.choice(["kill", "pause"]), self.who("coordinator"), 1))
            for name in NAMENODES:
                cluster.make_room(name)

    WEIGHTS = dict(blink=2, roster=1, reserve=1, one=5, coordinator=4, several=5, in_doubt=4, disks=5, back_up=1, everything=1, long=1, outage=1, full1=1, full2=1, full3=1,
                   full_datanodes=1, copies=2, drain=1, forget=1, rebalance=1, declare_lost=1)

    def run(self, until):
        time.sleep(3)
        for name in NAMENODES + DATANODES:
            with self.fault("pause", [name]):
                self.cluster.back_up(name)
            time.sleep(0.3)
        while now() < until:
            if self.only == ["none"]:
                time.sleep(1)
                continue
            if not self.deck:
                self.deck = list(self.only or [name for name, weight in self.WEIGHTS.items() for _ in range(weight)])
                self.draw.shuffle(self.deck)
            self.cluster.grow_disks()
            self.settle()
            scene, start = self.deck.pop(), now()
            self.scenes[scene]()
            self.log("episode", scene=scene, start=start, end=now(), load=os.getloadavg()[0])

    def settle(self):
        start = now()
        while now() - start < 120:
            self.status = self.cluster.status()
            if self.status.get("writable") and len(self.status["members"]) == 3 and self.status.get("arbiter") and self.status["datanodes"]["live"] == len(DATANODES):
                break
            time.sleep(0.3)
        self.log("settled", start=start, end=now(), status={k: self.status.get(k) for k in ("writable", "members", "arbiter", "datanodes", "advice")})
        time.sleep(self.draw.uniform(0.5, 2.5))
