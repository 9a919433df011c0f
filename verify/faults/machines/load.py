"""What each machine's clients do. Every shared thing is a *key* whose versions count up from 0.

A read is [key, version, mark]. A write is [key, version], or [key, None] for an append, which learns no version.
"""

import contextlib
import json
import os
import random
import re
import subprocess
import threading
import time
import urllib.request

from machines import layout
from machines.doors import Gateway, Refused, account, unless_missing
from machines.layout import GUEST, OWNER, STRANGER, expect
from machines.machine import Watch

ABORTS = ("conflict", "expired", "no_space", "unavailable", "not_found")
CROWD_SECONDS, CROWD_BYTES = 12, 20 << 20
PART_BYTES = 5 << 20


class Load:
    def __init__(self, machine):
        self.machine, self.batch, self.clock, self.options = machine, machine.batch, machine.clock, machine.options
        self.own, self.shared = (self.options.mounts / f"{name}{machine.number}" for name in ("own", "shared"))
        self.gateway, self.metrics_pass, self.last_seen = None, None, {}

    def run(self):
        machine, nodes, everybody = self.machine, self.options.keys / "nodes", self.options.machines
        address = f"127.0.0.1:{self.options.port}"
        machine.start("gateway", "--config", nodes / f"gateway{machine.number}.toml", "--listen", address)
        self.mount(self.own, *machine.words(OWNER))
        self.mount(self.shared, "--all-users", "--cluster", nodes / f"mount{machine.number}.toml")
        while not self.gateway:
            with machine.noting_errors("starting"):
                tokens = json.loads(self.batch.read("/check/tokens"))
                self.gateway, self.metrics_pass = Gateway(self.options.port, tokens), tokens["pass"]
        # Each with its mean rest in seconds. A board or a gate changes about every 4 s, which leaves time to lease it.
        work = [
            (self.use_lists, 0.4),
            (self.use_list_on_mount, 1),
            (self.patch_table, 0.5),
            (self.scan_table, 3),
            (self.note_folds, everybody / 2),
            (self.flood, 1),
            (self.change_board, 4 * everybody / layout.BOARDS),
            (self.change_gate, 4 * everybody / layout.GATES),
            (self.replace_object, 1),
            (self.read_object, 2),
            (self.revoke_link, everybody),
            (self.join_crowd, 0),
            (self.note_status, everybody / 2),
            (self.look_at_board, 0.005, Watch(machine, "mount"), self.own),
            (self.look_at_board, 0.02, Watch(machine, "shared mount"), self.shared),
            (self.query_board, 0.02, Watch(machine, "query")),
            (self.try_gate_on_mount, 0.02, Watch(machine, "shared mount")),
            (self.try_gate_by_batch, 0.1, Watch(machine, "query")),
            (self.try_gate_by_gateway, 0.3, Watch(machine, "gateway")),
        ]
        if machine.number % 6 == 1:
            work.append((self.run_job, 1))
        for each in work:
            threading.Thread(target=self.repeat, args=each, daemon=True).start()
        threading.Event().wait()

    def mount(self, folder, *arguments):
        # A mount that was killed with its helper leaves its folder unusable.
        subprocess.run(["umount", "--lazy", folder], capture_output=True)
        folder.mkdir(parents=True, exist_ok=True)
        self.machine.start("mount", *arguments, folder)
        while f" {folder} " not in read_file("/proc/mounts").decode():
            time.sleep(0.05)

    def repeat(self, step, rest, *arguments):
        while True:
            time.sleep(random.uniform(0, 2 * rest))
            with self.machine.noting_errors(step.__name__):
                step(*arguments)

    def transact(self, plan):
        """`plan(label, token)` makes the reads, and gives them with the writes and the requests that make those."""
        token, label, start = self.machine.token(), str(threading.get_ident()), self.clock.earliest()
        try:
            txid = self.batch.call("begin", txn=label)["txid"]
            reads, writes, requests = plan(label, token)

            def send():
                for op, fields in requests:
                    self.batch.call(op, txn=label, **fields)
                self.batch.call("commit", txn=label)

            if writes:
                self.machine.change(token, "batch", start, reads, writes, send, ABORTS, txid)
            else:
                self.machine.note_reads("batch", start, reads)
        finally:
            self.batch.send("abort", txn=label).result()

    def recent_key(self, folder, count, seconds):
        """Keys go out of use, so that lists stay short and files keep being made. A few are far busier than the rest."""
        return f"{folder}/{int(self.clock.latest() - random.uniform(0, 2)) // seconds}-{int(count * random.random() ** 2)}"

    def use_lists(self):
        def some_lists(count):
            return sorted({self.recent_key("lists", self.options.machines, 5) for _ in range(count)})

        def plan(label, token):
            keys, written = some_lists(random.randint(0, 3)), some_lists(random.randint(0, 2))
            reads = [layout.parse_list(key, unless_missing(self.batch.read, f"/check/{key}", txn=label)) for key in keys]
            appends = [("append", {"path": f"/check/{key}", "data": f"{token}\n".encode()}) for key in written]
            return reads, [[key, None] for key in written], appends

        self.transact(plan)

    def use_list_on_mount(self):
        key, token, start = self.recent_key("lists", self.options.machines, 5), self.machine.token(), self.clock.earliest()

        def append():
            with open(self.own / "check" / key, "ab", buffering=0) as file:
                file.write(f"{token}\n".encode())

        if random.random() < 0.5:
            self.machine.change(token, "mount", start, [], [[key, None]], append, ())
        else:
            self.machine.note_reads("mount", start, [layout.parse_list(key, unless_missing(read_file, self.own / "check" / key))])

    def busy_table(self):
        """Two are always in use, so their patches are folded under load. The others take turns, and are folded at rest."""
        return random.choice([0, 1, *(2 + (int(self.clock.latest()) // 15 + turn) % (layout.TABLES - 2) for turn in (0, 1))])

    def patch_table(self):
        def plan(label, token):
            table, reads, requests = self.busy_table(), [], []
            path = f"/check/tables/{table}"
            for index in {int(layout.CELLS * random.random() ** 2) for _ in range(7)}:
                offset = index * layout.stride(table)
                data = self.batch.read(path, txn=label, offset=offset, length=layout.CELL_BYTES)
                reads += layout.parse_cells(table, index, layout.CELL_BYTES, data)
                data = layout.cell(table, index, reads[-1][1] + 1, token)
                requests.append(("write", {"path": path, "offset": offset, "data": data}))
            # The first two are only read, which would allow write skew.
            return reads, [[key, version + 1] for key, version, _ in reads[2:]], requests[2:]

        self.transact(plan)

    def scan_table(self):
        table = random.choice([self.busy_table(), random.randrange(layout.TABLES)])
        first, step, start = int((layout.CELLS - 16) * random.random() ** 2), layout.stride(table), self.clock.earliest()
        if (via := random.choice(["query", "mount"])) == "query":
            data = self.batch.read(f"/check/tables/{table}", offset=first * step, length=16 * step)
        else:
            with open(self.own / f"check/tables/{table}", "rb", buffering=0) as file:
                data = os.pread(file.fileno(), 16 * step, first * step)
        self.machine.note_reads(via, start, layout.parse_cells(table, first, 16 * step, data))

    def note_folds(self):
        """Readers lay patches over the base. So a written cell that lies in one of the cluster's own blocks has been folded."""
        table = random.randrange(layout.TABLES)
        path, step = f"/check/tables/{table}", layout.stride(table)
        cells = layout.parse_cells(table, 0, layout.CELLS * step, self.machine.output("cat", path))
        folds = set()
        for extent in json.loads(self.machine.output("blocks", "--json", path)):
            first, end = -(-extent["offset"] // step), (extent["offset"] + extent["bytes"]) // step
            if extent["block"].startswith("0-") and any(version for _, version, _ in cells[first:end]):
                folds.add(extent["block"])
        self.machine.add("folds", blocks=sorted(folds))

    def flood(self):
        """Many small commits at once, so that a fault finds batches in flight."""
        folder = f"{self.machine.number}/{self.machine.token()}"
        self.batch.call("mkdir", path=f"/flood/{folder}", parents=True)
        replies = [self.batch.send("create", path=f"/flood/{folder}/{name}") for name in range(20)]
        self.machine.add("flood", folder=folder, made=sum(reply.result()["ok"] << name for name, reply in enumerate(replies)))

    def near(self, count):
        """Each machine watches three, so that it asks about each often."""
        return (self.machine.number + random.randrange(3)) % count

    def change_board(self):
        """One transaction renames a name in a folder, and rewrites a file there and one in the folder below."""
        key = f"boards/{self.near(layout.BOARDS)}"

        def plan(label, _):
            old = layout.parse_board_names(self.batch.call("list", txn=label, path=f"/check/{key}")["names"])
            requests: list = [("rename", {"from": f"/check/{key}/v{old}", "to": f"/check/{key}/v{old + 1}"})]
            for name in "file", "below/file":
                requests.append(("truncate", {"path": f"/check/{key}/{name}", "size": 0}))
                requests.append(("write", {"path": f"/check/{key}/{name}", "offset": 0, "data": layout.board_file(old + 1)}))
            return [[key, old, None]], [[key, old + 1]], requests

        self.transact(plan)

    def look_at_board(self, watch, mount):
        key = f"boards/{self.near(layout.BOARDS)}"
        folder, seen = mount / "check" / key, self.last_seen.get(key, 0)
        file = folder / random.choice(["file", "below/file"])
        calls: dict = {
            "list": lambda: layout.parse_board_names(os.listdir(folder)),
            "lookup": lambda: seen if unless_missing(os.stat, folder / f"v{seen}") else calls["list"](),
            "stat": lambda: file.stat().st_size - 16,
            "open": lambda: layout.parse_board_file(read_file(file)),
        }
        call = random.choice(list(calls))
        with account(OWNER) if mount == self.shared else contextlib.nullcontext():
            self.last_seen[key] = watch.look(key, OWNER, call, calls[call])

    def query_board(self, watch):
        key = f"boards/{self.near(layout.BOARDS)}"
        watch.look(key, OWNER, "stat", lambda: self.batch.call("stat", path=f"/check/{key}/below/file")["size"] - 16)
        watch.look(key, OWNER, "list", lambda: layout.parse_board_names(self.batch.call("list", path=f"/check/{key}")["names"]))

    def change_gate(self):
        """Only the ACL changes in the gate's folder, so nothing else recalls its lease. The version is counted elsewhere."""
        gate, start = self.near(layout.GATES), self.clock.earliest()
        key, counter = f"gates/{gate}", f"/check/gate-versions/{gate}"
        old = int(self.batch.read(counter))
        script = f"""set -e; test "$(pactfs cat {counter})" = {old}
            pactfs setfacl {layout.gate_change(gate, old + 1)}; echo {old + 1} | pactfs put - {counter}"""
        send = lambda: self.machine.output("run", "--", "sh", "-c", script)
        self.machine.change(self.machine.token(), "run", start, [[key, old, None]], [[key, old + 1]], send, ("failed",))

    def try_gate(self, watch, gate, user, call, read):
        def is_let_in():
            try:
                expect(read(f"gates/{gate}/secret") in (layout.SECRET, len(layout.SECRET)), f"gate {gate} has another secret")
                return True
            except PermissionError:
                return False
            except Refused as refusal:
                if refusal.kind in ("denied", 403):
                    return False
                raise

        watch.look(f"gates/{gate}", user, call, is_let_in)

    def try_gate_on_mount(self, watch):
        """The owner goes first, and so fills the cache that all three share."""
        gate = self.near(layout.GATES)
        for user in OWNER, GUEST, *[STRANGER] * (random.random() < 0.2):
            with account(user):
                if layout.is_folder_gate(gate) and random.random() < 0.5:
                    self.try_gate(watch, gate, user, "stat", lambda key: (self.shared / "check" / key).stat().st_size)
                else:
                    self.try_gate(watch, gate, user, "open", lambda key: read_file(self.shared / "check" / key))

    def try_gate_by_batch(self, watch):
        gate, user = self.near(layout.GATES), random.choice([GUEST, GUEST, GUEST, STRANGER])
        batch = self.machine.batches[user]
        if layout.is_folder_gate(gate):
            self.try_gate(watch, gate, user, "stat", lambda key: batch.call("stat", path=f"/check/{key}")["size"])
        else:
            self.try_gate(watch, gate, user, "read", lambda key: batch.read(f"/check/{key}"))

    def try_gate_by_gateway(self, watch):
        gate, user = self.near(layout.GATES), random.choice([GUEST, GUEST, GUEST, STRANGER])
        self.try_gate(watch, gate, user, "s3", lambda key: self.gateway.s3(user, "GET", key)[0])
        self.try_gate(watch, gate, user, "link", lambda key: self.gateway.by_link(user, key))

    def object_key(self):
        return self.recent_key("objects", max(2, self.options.machines // 4), 10)

    def replace_object(self):
        """Compare and swap. A few objects go in parts, and a few are abandoned halfway."""
        key, token, start, luck = self.object_key(), self.machine.token(), self.clock.earliest(), random.random()
        data, etag = unless_missing(self.gateway.s3, OWNER, "GET", key) or (None, None)
        old = layout.parse_blob(key, data)
        body = layout.blob(key, old[1] + 1, token, random.randint(100, 100_000) + PART_BYTES * (luck < 0.02))
        condition = {"if-match": etag} if etag else {"if-none-match": "*"}

        def s3(method, body=b"", query="", **more):
            return self.gateway.s3(OWNER, method, key, body, query, **more)

        def put_whole():
            s3("PUT", body, conditions=condition, sent_bytes=len(body) // 2 if luck > 0.95 else None)

        def put_in_parts():
            upload = "uploadId=" + re.search("<UploadId>(.*)</UploadId>", s3("POST", query="uploads=")[0].decode())[1]
            parts = ""
            for number, part in enumerate([body[:PART_BYTES], body[PART_BYTES:]], 1):
                part_etag = s3("PUT", part, f"partNumber={number}&{upload}")[1]
                parts += f"<Part><PartNumber>{number}</PartNumber><ETag>{part_etag}</ETag></Part>"
            s3("POST", f"<CompleteMultipartUpload>{parts}</CompleteMultipartUpload>".encode(), upload, conditions=condition)

        via, send = ("s3 in parts", put_in_parts) if luck < 0.01 else ("s3", put_whole)
        self.machine.change(token, via, start, [old], [[key, old[1] + 1]], send, (*range(400, 500), 503, "abandoned"))

    def read_object(self):
        key, start, via = self.object_key(), self.clock.earliest(), random.choice(["link", "mount"])
        read = {"link": lambda: self.gateway.by_link(OWNER, key), "mount": lambda: read_file(self.own / "check" / key)}[via]
        self.machine.note_reads(via, start, [layout.parse_blob(key, unless_missing(read))])

    def revoke_link(self):
        link = json.loads(self.machine.output("share", "add", "/check/tasks", "--for", "1h", "--json"))
        self.gateway.get(link["url"])
        self.machine.output("share", "revoke", link["id"])
        try:
            self.gateway.get(link["url"])
            self.machine.add("revoked", link=link["id"], status=200)
        except Refused as refusal:
            self.machine.add("revoked", link=link["id"], status=refusal.kind)

    def join_crowd(self):
        """In each round one machine stores a new file, and then all read it in the same moment."""
        turn = int(self.clock.latest()) // CROWD_SECONDS + 1
        key = f"crowds/{turn}"
        time.sleep(max(0, turn * CROWD_SECONDS - self.clock.latest()))
        if turn % self.options.machines + 1 == self.machine.number:
            token = self.machine.token()
            put = lambda: self.machine.output("put", "-", f"/check/{key}", data=layout.blob(key, 1, token, CROWD_BYTES))
            self.machine.change(token, "put", self.clock.earliest(), [], [[key, 1]], put, ("failed",))
        time.sleep(max(0, (turn + 0.4) * CROWD_SECONDS - self.clock.latest()))
        sent_before, start = self.datanode_sent_bytes(), self.clock.earliest()
        if turn % 2:
            via, data = "mount", unless_missing(read_file, self.own / "check" / key)
        else:
            exists = unless_missing(self.batch.call, "stat", path=f"/check/{key}")
            via, data = "cat", exists and self.machine.output("cat", f"/check/{key}")
        sent_bytes = self.datanode_sent_bytes() - sent_before
        self.machine.note_reads(via, start, [layout.parse_blob(key, data)])
        if data:
            extents = json.loads(self.machine.output("blocks", "--json", f"/check/{key}"))
            is_holder = any(f"dn{self.machine.number}" in extent["datanodes"] for extent in extents)
            self.machine.add("crowd", key=key, relayed=not is_holder and sent_bytes >= CROWD_BYTES / 4)

    def datanode_sent_bytes(self):
        """A datanode that sends much of a file of which it has no copy has passed it on."""
        with contextlib.suppress(OSError):
            headers = {"authorization": f"Bearer {self.metrics_pass}"}
            request = urllib.request.Request(f"http://{self.options.datanode}/metrics", headers=headers)
            with urllib.request.urlopen(request, timeout=1) as page:
                return float(re.search(rb"^pactfs_datanode_sent_bytes_total\S* (\S+)", page.read(), re.MULTILINE)[1])
        return float("nan")

    def run_job(self):
        name = self.machine.token()
        spec = self.options.mounts / f"job{self.machine.number}.toml"
        spec.write_text(layout.job_spec(name))
        self.machine.output("put", "-", f"/check/jobs/{name}/effects")
        self.machine.output("job", "submit", spec)
        self.machine.add("submitted", job=name)
        while True:
            with self.machine.noting_errors("run_job"):
                has_ended = job_state(self.machine, name) in ENDED
                for _ in range(20):
                    if unless_missing(self.batch.call, "stat", path=f"/check/jobs/{name}/output") or has_ended:
                        return self.machine.add("job", job=name, **job_files(self.batch, name))
                    time.sleep(0.05)

    def note_status(self):
        status = json.loads(self.machine.run("status", "--json").stdout or "{}")
        self.machine.add("status", end=self.clock.latest(), **{name: status.get(name) for name in STATUS_FIELDS})


STATUS_FIELDS = ("coordinator", "members", "reign", "scheduler", "datanodes", "writable")
ENDED = ("published", "failed", "cancelled")


def read_file(path):
    with open(path, "rb", buffering=0) as file:
        return file.read()


def job_state(machine, name):
    return json.loads(machine.output("job", "status", "--json", name))["state"]


def job_files(batch, name):
    """The lines of the output, or None if there is none, and then the marks that tasks have committed."""
    folder, output = f"/check/jobs/{name}", None
    if listing := unless_missing(batch.call, "list", path=f"{folder}/output"):
        output = b"".join(batch.read(f"{folder}/output/{part}") for part in listing["names"]).decode().splitlines()
    return {"output": output, "effects": batch.read(f"{folder}/effects").decode().split()}
