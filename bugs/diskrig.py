"""A cluster whose nodes each have a network namespace, and ext4 on a disk (vdisk.c) that can fail or lose power. Needs root and gcc."""

import contextlib
import ctypes
import json
import mmap
import os
import re
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

PROGRAM = os.path.abspath(os.environ.get("PACTFS", "target/release/pactfs"))
CONTROL = bool(os.environ.get("CONTROL"))
FS = os.environ.get("RIG_FS", "ext4")
ROLES = {"nn": "namenode", "ar": "arbiter", "dn": "datanode", "sc": "scheduler", "wo": "worker"}
ON, HUNG, DEAD, LOSE_CACHE = range(4)


def sh(*words, **options):
    done = subprocess.run(list(map(str, words)), capture_output=True, text=True, check=False, **options)
    if done.returncode:
        raise RuntimeError(f"{words}: {done.stderr}")
    return done.stdout


def main(check):
    """Runs `check(home)` in namespaces of its own, which take all processes and mounts with them. An exception is exit 2."""
    if "RIG_HOME" not in os.environ:
        home = tempfile.mkdtemp(prefix="pactfs-")
        try:
            words = ["unshare", "-mnpf", "--mount-proc", "--kill-child", sys.executable, "-B", "-u", *sys.argv]
            code = subprocess.run(words, env={**os.environ, "RIG_HOME": home}, check=False).returncode
        finally:
            shutil.rmtree(home, ignore_errors=True)
        sys.exit({10: 0, 11: 1}.get(code, 2))
    try:
        os._exit(10 + check(Path(os.environ["RIG_HOME"])))
    except Exception:
        traceback.print_exc()
        os._exit(2)


def until(condition, seconds):
    deadline = time.monotonic() + seconds
    while not (found := condition()) and time.monotonic() < deadline:
        time.sleep(0.05)
    return found


class Control(ctypes.Structure):
    _fields_ = [(name, ctypes.c_long) for name in ("state", "flushes", "cut_at", "read_fails", "write_fails", "start", "end", "failed", "flush_us", "write_mends")]


class Disk:
    def __init__(self, home, name, mib):
        self.image, self.folder, control = home / f"{name}.img", home / name, home / f"{name}.ctl"
        self.image.touch()
        self.folder.mkdir()
        control.write_bytes(bytes(4096))
        with open(control, "r+b") as file:
            self.control = Control.from_buffer(mmap.mmap(file.fileno(), 4096))
        subprocess.Popen([home / "vdisk", self.image, control, str(mib)], stdout=subprocess.PIPE).stdout.read()

    def format(self):
        if FS == "xfs":
            sh("mkfs.xfs", "-qfK", self.image)
        else:
            sh("mkfs.ext4", "-qF", "-b4096", "-m0", "-N20000", "-Jsize=16", "-Enodiscard,packed_meta_blocks=1,lazy_itable_init=0", self.image)
        self.mount()

    def mount(self):
        sh("mount", "-t", FS, "-o", "loop" + ",errors=remount-ro" * (FS == "ext4"), self.image, self.folder)

    def reboot(self):
        """Loses the page cache, and some or all of what the disk had not been told to flush."""
        self.control.state = DEAD
        assert until(lambda: subprocess.run(["umount", "-R", self.folder], capture_output=True, check=False).returncode == 0, 20)
        assert until(lambda: not sh("losetup", "-j", self.image), 20), "something still holds the old filesystem"
        self.fail()
        self.control.cut_at, self.control.state = 0, LOSE_CACHE
        self.mount()

    def fail(self, reads=0, writes=0, start=0, end=1 << 60):
        self.control.start, self.control.end, self.control.read_fails, self.control.write_fails = start, end, reads, writes


def place_of(path, offset):
    """Where on its disk that page of a file lies."""
    for first, last, at in re.findall(r"\d+:\s+(\d+)\.\.\s*(\d+):\s+(\d+)\.\.", sh("filefrag", "-v", "-b4096", path)):
        if int(first) <= offset // 4096 <= int(last):
            return (int(at) + offset // 4096 - int(first)) * 4096
    return None


class Cluster:
    def __init__(self, home, datanodes=3, workers=0, on_disks=("nn",), mib=1024, block_size="1MiB", slots=3):
        self.home, self.slots, self.process, self.lock = home, slots, {}, threading.RLock()
        self.logs = Path(os.environ.get("RIG_LOGS", home / "logs"))
        self.logs.mkdir(parents=True, exist_ok=True)
        counts = {"nn": 3, "arb": 2, "dn": datanodes, "sched": 2 if workers else 0, "worker": workers}
        self.names = [f"{kind}{n + 1}" for kind, count in counts.items() for n in range(count)]
        self.address = {name: f"10.9.{n + 1}.2" for n, name in enumerate(self.names)}
        sh("gcc", "-O2", "-w", "-o", home / "vdisk", Path(__file__).with_name("vdisk.c"))
        self.disks = {name: Disk(home, name, mib) for name in self.of(*on_disks)}
        for disk in self.disks.values():
            disk.format()
        sh("mount", "-t", "tmpfs", "rig", "/run")
        sh("ip", "link", "set", "lo", "up")
        Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
        for name, address in self.address.items():
            hub = address[:-1] + "1"
            sh("ip", "-b", "-", input=f"netns add {name}\nlink add {name} type veth peer name eth0 netns {name}\naddr add {hub}/24 dev {name}\nlink set {name} up\n")
            sh("ip", "-n", name, "-b", "-", input=f"link set lo up\naddr add {address}/24 dev eth0\nlink set eth0 up\nroute add default via {hub}\n")
        roster = [w for kind in ("nn", "ar", "sc") for name in self.of(kind) for w in ("--" + ROLES[kind], self.address[name] + ":7000")]
        sh(PROGRAM, "init", "--dir", home / "keys", *roster, "--datanodes", datanodes, "--workers", workers, "--block-size", block_size, "--site-path", home / "site")
        (home / "site").mkdir()
        self.env = {**os.environ, "PACTFS_CLUSTER": str(home / "keys/client.toml")}
        for name in self.names:
            self.start(name)
        assert self.run("admin", "wait-safe").returncode == 0

    def of(self, *kinds):
        return [name for name in self.names if name.startswith(kinds)]

    def data(self, name):
        return self.home / name / "data"

    def log(self, name):
        return (self.logs / f"{name}.log").read_text(errors="replace")

    def start(self, name):
        role, at = ROLES[name[:2]], self.address[name] + ":7000"
        words = ["nsenter", f"--net=/run/netns/{name}", PROGRAM, role, "--config", self.home / f"keys/nodes/{name}.toml", "--listen", at, "--threads", 2]
        words += ["--data", self.data(name)] * (role in ("namenode", "datanode", "worker"))
        words += ["--advertise", at, "--host", name] * (role in ("datanode", "worker")) + ["--slots", self.slots] * (role == "worker")
        if role == "worker":
            # Its tasks' mount namespaces must not keep other machines' disks mounted.
            others = "".join(f"umount -l {disk.folder} 2>/dev/null; " for other, disk in self.disks.items() if other != name)
            words = ["unshare", "-m", "sh", "-c", others + 'exec "$@"', "sh", *words]
        env = {**os.environ, "PACTFS_OPEN_TOP_FOLDER": "true", "PACTFS_NO_SNAPSHOT_SCHEDULE": "true"}
        with self.lock, open(self.logs / f"{name}.log", "ab") as out:
            if name not in self.process or self.process[name].poll() is not None:
                self.process[name] = subprocess.Popen(list(map(str, words)), stdin=subprocess.DEVNULL, stdout=out, stderr=out, env=env, start_new_session=True)

    def signal(self, name, number):
        """Signals all processes of that node's machine. /proc shows only our own."""
        machine = os.stat(f"/run/netns/{name}").st_ino
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError):
                if os.stat(f"/proc/{pid}/ns/net").st_ino == machine:
                    os.kill(int(pid), number)

    def kill(self, name):
        with self.lock:
            process = self.process.pop(name, None)
        if process:
            process.kill()
            process.wait()

    def cut_power(self, names):
        disks = [self.disks[name] for name in names if name in self.disks]
        for disk in disks:
            disk.control.state = HUNG
        with self.lock:
            ended = [self.process.pop(name) for name in names if name in self.process]
        for process in ended:
            process.kill()
        for name in 2 * names:
            self.signal(name, signal.SIGKILL)
        for disk in disks:
            disk.control.state = DEAD
        for process in ended:
            process.wait()
        for disk in disks:
            disk.reboot()

    def cut(self, pairs):
        """Drops the packets of each (sender, receiver), and no others."""
        rules = "".join(f"ip saddr {self.address[a]} ip daddr {self.address[b]} drop\n" for a, b in pairs)
        sh("nft", "-f", "-", input="flush ruleset\ntable ip rig {\nchain f { type filter hook forward priority 0;\n" + rules + "}\n}\n")

    def run(self, *words, stdin=b"", limit=120):
        try:
            return subprocess.run([PROGRAM, *map(str, words)], input=stdin, env=self.env, capture_output=True, timeout=limit, check=False)
        except subprocess.TimeoutExpired as late:
            return subprocess.CompletedProcess(words, -99, late.stdout or b"", late.stderr or b"")

    def status(self):
        return json.loads(self.run("status", "--json", "--timeout", "3s").stdout or "{}")
