"""The requests that `--operations` adds once the upgrade is finalized: a tenant at her quota, and users who are revoked."""

import collections
import itertools
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

from content import GROUPS
from load.clients import Batch, Program
from load.jobs import ENDED
from load.users import User
from record import now

TENANT, RACERS, FILES_EACH = "quinn", 6, 3
RECOUNT_S = 90  # Removed trees are given back in the background.
SPEC = """
name = "slow"
input = ["{root}/list"]
format = "each-line"
output = "{root}/out"
max_attempts = 1000
[map]
command = "sleep {seconds:.1f}; echo done"
"""


class Operations:
    def __init__(self, load: Any) -> None:
        self._load, self._numbers = load, itertools.count()
        self.finalized = threading.Event()
        self._home = f"{load.root}/{TENANT}"
        self._revoked: list[tuple[str, Program]] = []

    def build(self) -> None:
        """The tenant's first files are older than the counting of usage."""
        self._tenant = self._load.users[TENANT] = self._admit(TENANT, "first", self._home)
        for size in range(20):
            self._tenant.insist("write", path=f"{self._home}/old-{size}", offset=0, data=bytes(1000 * size + 1))

    def workloads(self) -> list:
        return [self._race_for_quota, self._revoke, self._try_revoked_key]

    def recount(self) -> None:
        """Call when the load has ended. Compares what each user is said to own with a listing of everything."""
        deadline, users = now() + RECOUNT_S, [*GROUPS, TENANT]
        while True:
            # A listing of the root leaves out the jobs' folders, which count for their users.
            listed = [entry for top in ["/", "/.pactfs"] for entry in self._load.program.report("ls", "-lR", top) or []]
            owned = collections.defaultdict(list)
            for file in {entry["version"]: entry for entry in listed}.values():
                owned[file["owner"]].append(file["size"] if file["type"] == "file" else 0)
            found = {user: [sum(owned[user]), len(owned[user])] for user in users}
            counted = {user: self._usage(user) for user in users}
            if found == counted or now() > deadline:
                return self._load.recorder.add("usage", found=found, counted=counted)
            time.sleep(1)

    def _race_for_quota(self, draw: Random) -> None:
        """Several transactions at once make more files than fit. Nothing shrinks meanwhile."""
        if not self.finalized.wait(0.5):
            return
        start, before = now(), self._sizes()
        bytes_max = sum(before.values()) + draw.randrange(20_000, 400_000)
        files_max = 1 + len(before) + draw.randrange(4, 3 * RACERS * FILES_EACH // 2)
        self._administer("quota", "set", "--user", TENANT, "--bytes", bytes_max, "--files", files_max)
        tries: list[dict] = []
        with ThreadPoolExecutor(RACERS) as pool:
            for _ in range(FILES_EACH):
                sizes, together = [draw.randrange(1, 40_000) for _ in range(RACERS)], threading.Barrier(RACERS)
                tries += pool.map(self._make_file, sizes, itertools.repeat(together))
        after = self._sizes()
        fields = dict(bytes_max=bytes_max, files_max=files_max, before=before, tries=tries, after=after)
        self._load.recorder.add("quota", start=start, counted=self._usage(TENANT), **fields)
        for name in draw.sample(sorted(after), len(after) * 2 // 3):
            self._tenant.insist("remove", path=f"{self._home}/{name}")
        self._load.rest(draw.uniform(0, 1))

    def _make_file(self, size: int, together: threading.Barrier) -> dict:
        name, batch = f"new-{next(self._numbers)}", self._tenant.batch()
        reply = begun = batch.call("begin", txn=name)
        if reply["ok"]:
            reply = batch.call("write", txn=name, path=f"{self._home}/{name}", offset=0, data=bytes(size))
        if reply["ok"]:
            reply = batch.call("flush", txn=name)
        together.wait()
        if reply["ok"]:
            reply = batch.call("commit", txn=name)
        else:
            batch.call("abort", txn=name)
        committed = reply["ok"] or reply["error"] in ("unknown", "gone", "hung") and self._has_committed(begun)
        return dict(name=name, size=size, committed=committed, error=reply.get("error"), message=reply.get("message", ""))

    def _revoke(self, draw: Random) -> None:
        """A user has a transaction open and a job running when he is revoked. Then he gets a new key."""
        if not self.finalized.wait(0.5):
            return
        load, name = self._load, f"leaver{next(self._numbers)}"
        root = f"{load.root}/{name}"
        user = self._admit(name, "first", root)
        user.insist("write", path=f"{root}/list", offset=0, data=b"task\n")
        user.submit("slow", SPEC.format(root=root, seconds=draw.uniform(0, 4)))
        batch = Batch(user.program)
        batch.call("begin", txn="open")
        is_open = batch.call("write", txn="open", path=f"{root}/late", offset=0, data=b"late")["ok"]
        batch.call("flush", txn="open")
        load.rest(draw.uniform(0, 3))

        start = now()
        self._administer("user", "revoke", name)
        requests = dict(commit=dict(txn="open"), stat=dict(path=root), create=dict(path=f"{root}/later"))
        served = [op for op, fields in requests.items() if batch.call(op, **fields)["ok"] and (is_open or op != "commit")]
        at_once = self._names(root)
        batch.process.kill()
        batch.process.wait()
        user.kill()
        self._revoked.append((name, user.program))
        while not (jobs := load.program.report("job", "list", "--user", name)) or jobs[0]["state"] not in ENDED:
            load.rest(0.5)

        successor = self._admit(name, "second", root)
        successor.insist("write", path=f"{root}/again", offset=0, data=b"new key")
        successor.kill()
        names = dict(at_once=at_once, in_the_end=self._names(root))
        load.recorder.add("revocation", start=start, user=name, served=served, job=jobs[0]["state"], **names)
        load.remove(root)

    def _try_revoked_key(self, draw: Random) -> None:
        """For the rest of the run, through every failover and restart."""
        self._load.rest(0.5)
        if self._revoked:
            name, program = draw.choice(self._revoked)
            code, _, said = program.run("ls", "/")
            self._load.recorder.add("revoked_key", user=name, code=code, said=said.decode(errors="replace")[-300:])

    def _admit(self, name: str, key: str, home: str) -> User:
        key_file = self._load.keys.file(f"{name}-{key}")
        while self._load.program.run("user", "add", name, "--group", "tenants", "--out", key_file)[0] != 0:
            self._load.rest(0.5)
        self._load.insist("mkdir", self._load.administrator, path=home, parents=True)
        self._administer("chown", f"{name}:tenants", home)
        return User(name, self._load.keys.program(f"{name}-{key}", self._load.program), self._load)

    def _administer(self, *words: object) -> None:
        while self._load.program.run(*words)[0] != 0:
            self._load.rest(0.5)

    def _has_committed(self, begun: dict) -> bool:
        while begun["ok"] and (reply := self._load.administrator.call("outcome", txid=begun["txid"])).get("state") != "aborted":
            if reply.get("state") == "committed":
                return True
            self._load.rest(0.5)
        return False

    def _names(self, folder: str) -> list[str]:
        return self._load.insist("list", self._load.administrator, path=folder)["names"]

    def _sizes(self) -> dict[str, int]:
        while (entries := self._load.program.report("ls", "-l", self._home)) is None:
            self._load.rest(0.5)
        return {entry["name"]: entry["size"] for entry in entries}

    def _usage(self, user: str) -> list[int]:
        while (rows := self._load.program.report("quota", "list")) is None:
            self._load.rest(0.5)
        return next(([row["bytes"], row["files"]] for row in rows if (row["kind"], row["name"]) == ("user", user)), [0, 0])
