"""Starts the nodes, and notices any that ends without having been killed."""

import contextlib
import ctypes
import itertools
import os
import random
import shutil
import signal
import struct
import subprocess
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from load.clients import Program
from load.mounts import can_mount
from rig.census import keep_census
from rig.disk import Folder, Volume
from rig.executors import signal_executors
from rig.network import Bridged, Loopback
from rig.shell import shell

ROLES = {
    "namenode": ("nn", 3),
    "arbiter": ("arb", 2),
    "datanode": ("dn", 5),
    "scheduler": ("sched", 2),
    "worker": ("worker", 4),
}
CLIENTS = ["client1", "client2", "client3"]
MOUNTS = ["mount1", "mount2"]
DISK_BYTES = {"namenode": 2 << 30, "datanode": 2 << 30, "worker": 256 << 20}
RACKS = {"dn1": "a", "dn2": "a", "dn3": "b", "dn4": "b", "dn5": "c"}
# A wide cluster is large enough for coding. One machine in each rack has two disks, and its process serves both.
WIDE_RACKS = {f"dn{n + 1}": f"r{n // 2 + 1}" for n in range(16)}
WIDE_BAYS = dict.fromkeys(list(WIDE_RACKS)[::2], 2)
WIDE_REPAIR_GRACE_S = 8
SLOTS = 4
# A machine's workers share one table of accounts, so runs side by side would use a fixed range up.
# This takes nothing from the seed.
FIRST_ACCOUNT = 1_200_000_000 + 1000 * random.SystemRandom().randrange(500_000)
# Where only root may open /dev/fuse, a task under an account cannot mount. Then these workers run tasks as root, and
# stages that mount ask for more memory than the others have.
ROOT_WORKERS, MEMORY_GIB = ["worker3", "worker4"], {"small": 1, "mounting": 2, "large": 16}
READS_FAIL, SYNCS_FAIL, READS_HANG = 1, 2, 4  # As in disk.c.
FOREIGN_MARK = b"held-by-another-filesystem"
OLD_RELEASE, OLD_CLIENTS = ["env", "PACTFS_NEWEST_FORMAT=1"], ["client1", "mount1"]
# Users make folders at the top. Each jump of a clock would bring an hourly snapshot, and those would fill the disks.
NODES_SETTINGS = {"PACTFS_OPEN_TOP_FOLDER": "true", "PACTFS_NO_SNAPSHOT_SCHEDULE": "true"}
CLONE_NEWNS, CLONE_NEWNET = 0x20000, 0x40000000

# Nodes are told to die with the thread that started them, so that none outlives a harness that is killed.
_starter = ThreadPoolExecutor(1)


def _works_under_account(code):
    """Some tasks are written in Python, so an account is of use only if it can run that."""
    account = ["setpriv", f"--reuid={FIRST_ACCOUNT}", f"--regid={FIRST_ACCOUNT}", "--clear-groups"]
    command = [*account, "bash", "-c", 'python3 -c "$0"', code]
    return subprocess.run(command, cwd="/", capture_output=True).returncode == 0


class Node:
    def __init__(self, name, role, command, disk, recorder):
        self.name, self.role, self.disk, self.log_path = name, role, disk, recorder.logs / f"{name}.log"
        self.excuse = None  # Why it may stop by itself just now.
        self.is_old = False  # Whether it next starts as the release that knows only format 1.
        self._command, self._recorder = command, recorder
        self._process = None
        self._lock = threading.RLock()

    def start(self):
        with self._lock, open(self.log_path, "ab") as log:
            if not self._process:
                if self.disk:
                    self.disk.fill_bays()
                command = ["setpriv", "--pdeathsig", "KILL", *OLD_RELEASE * self.is_old, *self._command]
                options: dict = dict(stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True)
                options["env"] = os.environ | NODES_SETTINGS
                self._process = _starter.submit(subprocess.Popen, command, **options).result()  # type: ignore[arg-type]

    def kill(self):
        """As the loss of its machine would."""
        with self._lock:
            self._note_death()
            self._signal_executors(signal.SIGKILL)
            self._end(signal.SIGKILL)
            self._signal_executors(signal.SIGKILL)  # One may just have been starting.

    def stop(self, number: int) -> None:
        """Only its main process, so a worker's tasks go on."""
        with self._lock:
            self._note_death()
            self._end(number)

    def _end(self, number: int) -> None:
        if self._process:
            self._process.send_signal(number)
            self._process.wait()
            self._process = None

    def _signal_executors(self, number: int) -> None:
        if self.role == "worker":
            signal_executors(self.disk.data, number)

    @property
    def pid(self):
        return self._process.pid

    def pause(self):
        self._signal(signal.SIGSTOP)

    def resume(self):
        self._signal(signal.SIGCONT)

    def is_running(self):
        with self._lock:
            return bool(self._process) and self._process.poll() is None

    def has_lost(self, disk_name: str) -> bool:
        """For a node with several disks. While it is stopped they may only be unmounted."""
        with self._lock:
            return self.is_running() and not any(disk_name.encode() in label for label in self.disk.labels().values())

    def revive(self):
        """Starts it again if it has died by itself, so that the run can go on."""
        with self._lock:
            if self._note_death() and not self.excuse:
                self.start()

    def _signal(self, number):
        with self._lock:
            self._signal_executors(number)
            if self._process:
                self._process.send_signal(number)

    def _note_death(self):
        if not self._process or self._process.poll() is None:
            return False
        with open(self.log_path, "rb") as log:
            log.seek(max(0, self.log_path.stat().st_size - 1500))
            tail = log.read().decode(errors="replace")
        self._recorder.add("death", node=self.name, code=self._process.returncode, log=tail, excuse=self.excuse)
        self._process = None
        return True


class Cluster:
    """Make this before any thread starts. `features` says which faults this machine can do."""

    def __init__(
        self,
        binary,
        recorder,
        isolate,
        python,
        racks,
        harsh=False,
        block_size="64KiB",
        disk_bytes=DISK_BYTES,
        old=False,
        wide=False,
    ):
        """If `old`, every node begins as the older release, and two clients stay so."""
        self._disk_bytes, self._old_clients = disk_bytes, OLD_CLIENTS * old
        self.features, self._recorder, self._racks = set(), recorder, WIDE_RACKS if wide else RACKS if racks else {}
        self._scratch = Path(tempfile.mkdtemp(prefix="pactfs-faults-"))
        self._closed = threading.Event()
        self._isolated = isolate and self._isolate()
        self._find_features()
        if harsh:
            self._find_harsh_features()
        is_split = {"accounts", "fuse"} <= self.features and not _works_under_account("open('/dev/fuse', 'r+b', 0)")
        self._root_workers = ROOT_WORKERS if is_split else []
        self.keys_of_mounting_stage = f'memory = "{MEMORY_GIB["mounting"]}GiB"' if is_split else ""
        self.network = Bridged(self._scratch) if "network" in self.features else Loopback()
        names = {role: [f"{stem}{n + 1}" for n in range(count)] for role, (stem, count) in ROLES.items()}
        names |= {"datanode": list(WIDE_RACKS)} if wide else {}
        clients = [*CLIENTS, "python"] if python else CLIENTS
        self.hosts = [*(name for group in names.values() for name in group), *clients, *MOUNTS]
        for host in self.hosts:
            self._plug_in(host)

        keys = self._scratch / "keys"
        addresses = [
            w
            for r in ["namenode", "arbiter", "scheduler"]
            for n in names[r]
            for w in (f"--{r}", self.network.address(n))
        ]
        counts = ["--datanodes", len(names["datanode"]), "--workers", len(names["worker"])]
        shell(*OLD_RELEASE * old, binary, "init", "--dir", keys, "--block-size", block_size, *addresses, *counts)
        for path in (keys / "nodes").iterdir() if wide else []:
            path.write_text(path.read_text().replace("[timeouts]", f'[timeouts]\nrepair_grace = "{WIDE_REPAIR_GRACE_S}s"'))
        self.program = Program(binary, keys / "client.toml")
        self.client_programs = {name: Program(binary, keys / "client.toml", self._prefix(name)) for name in clients}
        if "throttle" in self.features:
            self.network.add("afar")
            self.program_afar = Program(binary, keys / "client.toml", self.network.prefix("afar"))
        mounts = MOUNTS if "fuse" in self.features else []
        self.mount_programs = {name: Program(binary, keys / "client.toml", self._prefix(name)) for name in mounts}

        self._binary, self._keys, self._wide = binary, keys, wide
        self.nodes = [self._make_node(name, role) for role in names for name in names[role]]
        for node in self.nodes:
            node.is_old = old
        self.retired, self._spare_numbers = [], itertools.count(len(names["namenode"]) + 1)

    def start(self):
        for node in self.nodes:
            node.start()
        threading.Thread(target=self._watch, daemon=True).start()
        if any(node.disk.bays for node in self.with_role("datanode")):
            threading.Thread(target=self._forget_lost_disks, daemon=True).start()
        census = [self._scratch, SLOTS, self._recorder, self._closed]
        threading.Thread(target=keep_census, args=census, daemon=True).start()

    def make_foreign_disks(self):
        """Runs a filesystem with the same keys for a moment, and keeps its folders. Call it before `start`."""
        nodes = [node for node in self.nodes if node.role in ("namenode", "arbiter", "datanode")]
        for node in nodes:
            node.start()
        with tempfile.NamedTemporaryFile() as file:
            noise = random.Random(0)
            file.write(b"".join(noise.randbytes(32 << 10) + FOREIGN_MARK for _ in range(8)))
            file.flush()
            while self.program.run("put", "--copies", 5, file.name, f"/{FOREIGN_MARK.decode()}")[0] != 0:
                time.sleep(0.5)
        self.program.run("admin", "wait-safe")
        for node in nodes:
            node.kill()
        for node in (node for node in nodes if node.disk):
            node.disk.set_foreign_aside()

    def close(self):
        self._closed.set()
        for node in self.nodes + self.retired:
            node.kill()
        if self._isolated:
            shell("umount", "--lazy", self._scratch)
        shutil.rmtree(self._scratch, ignore_errors=True)

    def operators_keys(self) -> Path:
        """A copy of the keys' folder, so that what a command writes there reaches no node or client."""
        if not (folder := self._scratch / "operators-keys").exists():
            shutil.copytree(self._keys, folder)
        return folder

    def spare_namenode(self) -> Node:
        """A new machine, which has no file yet and is not among `nodes`."""
        self._plug_in(name := f"nn{next(self._spare_numbers)}")
        self.hosts = [*self.hosts, name]
        return self._make_node(name, "namenode")

    def hand_out_file(self, node: Node) -> bool:
        """Returns whether a spare namenode has its file by now."""
        made, given = (folder / "nodes" / f"{node.name}.toml" for folder in [self.operators_keys(), self._keys])
        if made.exists() and not given.exists():
            shutil.copy(made, given)
        return given.exists()

    def scrap_retired(self) -> None:
        for node in self.retired:
            node.kill()
            node.disk.empty()
            self.hosts = [host for host in self.hosts if host != node.name]
        self.retired = []

    def with_role(self, role):
        return [node for node in self.nodes if node.role == role]

    def workers_without_mounts(self) -> list[Node]:
        return [node for node in self.with_role("worker") if self._root_workers and node.name not in self._root_workers]

    def status(self):
        return self.program.report("status", "--timeout", "2s", timeout=5) or {}

    def is_whole(self, status):
        return bool(
            status.get("writable")
            and status["arbiter"]
            and status["scheduler"]
            and len(status["members"]) == ROLES["namenode"][1]
            and status["datanodes"]["live"] == sum(node.disk.bays or 1 for node in self.with_role("datanode"))
        )

    def shift_clock(self, host, seconds):
        with open(self._clock_file(host), "r+b") as file:
            file.write(struct.pack("q", seconds))

    @contextlib.contextmanager
    def ailing(self, node, ailments):
        """The node's reads or syncs fail or hang, through any restarts."""
        with open(self._scratch / f"{node.name}.ailments", "r+b", buffering=0) as file:
            os.pwrite(file.fileno(), bytes([ailments]), 0)
            yield
            os.pwrite(file.fileno(), bytes(1), 0)

    def _isolate(self):
        """Moves this process into a mount namespace of its own, with the scratch folder in memory."""
        if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
            return False
        try:
            shell("mount", "--make-rprivate", "/")
            shell("mount", "-t", "tmpfs", "faults", self._scratch)
        except OSError:
            return False
        return True

    def _find_features(self):
        with contextlib.suppress(OSError):
            shell(
                "cc",
                "-shared",
                "-fPIC",
                "-O2",
                "-o",
                self._scratch / "clock.so",
                Path(__file__).with_name("clock.c"),
                "-ldl",
            )
            self.features.add("clock")
        if not self._isolated:
            return
        if can_mount():
            self.features.add("fuse")
        if _works_under_account("pass"):
            self.features.add("accounts")
        with contextlib.suppress(OSError):
            Volume(self._scratch / "trial", 16 << 20).stall(0)
            self.features.add("volume")
        with contextlib.suppress(OSError):
            shell(
                "unshare",
                "--net",
                "sh",
                "-c",
                "nft add table ip trial && ip link add type bridge && ip link add type veth",
            )
            if ctypes.CDLL(None).unshare(CLONE_NEWNET) == 0:
                self.features |= {"network", "delay"} if os.path.exists("/dev/net/tun") else {"network"}

    def _find_harsh_features(self):
        self.features |= {"racks"} if self._racks else set()
        if "clock" in self.features:
            shell("cc", "-shared", "-fPIC", "-O2", "-o", self._scratch / "disk.so", Path(__file__).with_name("disk.c"))
            self.features.add("ailments")
        if "network" in self.features:
            with contextlib.suppress(OSError):
                shell("unshare", "--net", *"tc qdisc add dev lo root tbf rate 1mbit burst 8kb latency 1ms".split())
                self.features.add("throttle")

    def _plug_in(self, host: str) -> None:
        self.network.add(host)
        self._clock_file(host).write_bytes(bytes(8))

    def _make_node(self, name: str, role: str) -> Node:
        disk = self._make_disk(name, role)
        if self._wide and name in WIDE_BAYS:
            disk.bays = WIDE_BAYS[name]
        command = [*self._prefix(name), *self._ailing_prefix(name, role, disk), self._binary, role]
        command += ["--config", self._keys / "nodes" / f"{name}.toml", *self._flags(name, role, disk)]
        return Node(name, role, list(map(str, command)), disk, self._recorder)

    def _make_disk(self, name, role):
        if role not in DISK_BYTES:
            return None
        return (
            Volume(self._scratch / name, self._disk_bytes[role])
            if "volume" in self.features
            else Folder(self._scratch / name)
        )

    def _flags(self, name, role, disk):
        port = {"namenode": 7000, "arbiter": 7002, "datanode": 7003, "scheduler": 7004, "worker": 7005}[role]
        address = f"{self.network.address(name)}:{port}"
        flags = ["--listen", address, "--advertise", address, "--threads", 2]
        flags += ["--disks-in" if disk.bays else "--data", disk.data] if disk else []
        flags += ["--rack", self._racks[name]] if name in self._racks else []
        return flags + {"datanode": ["--host", name], "worker": self._worker_flags(name)}.get(role, [])

    def _worker_flags(self, name):
        if "accounts" not in self.features or name in self._root_workers:
            return ["--slots", SLOTS, "--memory", f"{MEMORY_GIB['large']}GiB"]
        first = FIRST_ACCOUNT + 10 * self.hosts.index(name)
        return ["--slots", SLOTS, "--memory", f"{MEMORY_GIB['small']}GiB", "--task-accounts", f"{first}-{first + 9}"]

    def _prefix(self, host):
        clock = ["env", f"LD_PRELOAD={self._scratch}/clock.so", f"CLOCK_SHIFT_FILE={self._clock_file(host)}"]
        release = OLD_RELEASE * (host in self._old_clients)
        return self.network.prefix(host) + (clock if "clock" in self.features else []) + release

    def _ailing_prefix(self, name, role, disk):
        if "ailments" not in self.features or role not in ("namenode", "datanode"):
            return []
        (state := self._scratch / f"{name}.ailments").write_bytes(bytes(1))
        libraries = f"{self._scratch}/clock.so:{self._scratch}/disk.so"
        return ["env", f"LD_PRELOAD={libraries}", f"DISK_STATE_FILE={state}", f"DISK_FOLDER={disk.root}/"]

    def _clock_file(self, host):
        return self._scratch / f"{host}.clock"

    def _forget_lost_disks(self) -> None:
        """The runbook's last step for one disk of several, whose successor has another name."""
        nodes = {node.name: node for node in self.with_role("datanode") if node.disk.bays}
        while not self._closed.wait(2):
            for disk in (self.program.report("df", timeout=5) or {}).get("datanodes", []):
                with contextlib.suppress(FileNotFoundError):
                    if not disk["live"] and disk["host"] in nodes and nodes[disk["host"]].has_lost(disk["name"]):
                        self.program.run("admin", "forget", disk["name"], timeout=10)

    def _watch(self):
        while not self._closed.is_set():
            for node in self.nodes:
                node.revive()
            time.sleep(0.5)
