"""One recorded transaction. Each method sends a request, notes the reply, and raises `Failed` if it cannot go on."""

import itertools
import re
import subprocess
import sys
import zlib

import content
from load.clients import HANG_S, Batch
from load.mounts import SYSCALLS, folder_of
from record import now

GIVE_UP_S = 29  # A command rides out failures for 30 s.
_numbers = itertools.count(1)


class Failed(Exception):
    pass


class Transaction:
    """The operations. Subclasses say how a transaction begins and ends."""

    def __init__(self, recorder, client, purpose, number=None):
        self.number = number or next(_numbers)
        self.txid = self.result = None
        self.wrote = False
        self._recorder, self._client, self._purpose = recorder, client, purpose
        self._tokens = itertools.count(self.number * content.WRITES_PER_TXN)
        self._ops = []
        self._sent, self._unavailable = set(), None
        self._label = self._batch = None

    def perform(self, body, commit=True):
        """Runs `body(self)`, ends the transaction and records it.

        The result is `committed`, `unknown`, or the reason why it will never commit.
        """
        start = now()
        try:
            self._begin()  # type: ignore[attr-defined]
            body(self)
        except Failed:
            commit = False
        self.result = self._end(commit)  # type: ignore[attr-defined]
        self._recorder.add(
            "txn",
            number=self.number,
            client=self._client.name,
            purpose=self._purpose,
            txid=self.txid,
            start=start,
            ops=self._ops,
            result=self.result,
            sent=sorted(self._sent),
            unavailable=self._unavailable,
        )
        return self.result

    def append(self, path, token=None):
        token = token or next(self._tokens)
        self._change("append", path=path, data=content.element(token)).update(token=token)
        return token

    def read_list(self, path):
        reply, op = self._request("read", ["not_found"], path=path)
        data = reply.get("data", b"")
        op["tokens"] = content.parse_elements(data)
        if op["tokens"] is None:
            op["garbage"] = data[:4096].hex()

    def measure_list(self, path):
        reply, op = self._request("stat", ["not_found"], path=path)
        op.update(op="size", size=reply.get("size", 0))

    def create(self, path):
        reply, op = self._request("create", ["exists"], path=path)
        self.wrote |= reply["ok"]
        if not reply["ok"]:
            op.update(op="stat", exists=True)

    def stat(self, path):
        reply, op = self._request("stat", ["not_found"], path=path)
        op["exists"] = reply["ok"]

    def field(self, path, name):
        """One field of a file's `stat`. Only `checker/duels.py` judges it."""
        reply, _ = self._request("stat", path=path)
        self._ops.pop()
        return reply[name]

    def list(self, path):
        reply, op = self._request("list", path=path)
        op["names"] = reply["names"]
        return op["names"]

    def locate(self, shelves):
        """Lists both of the shelves between which parcels move. Returns the parcels' paths below `shelves`."""
        found = []
        for side in "ab":
            reply, _ = self._request("list", path=f"{shelves}/{side}")
            self._ops.pop()
            found += [f"{side}/{name}" for name in reply["names"]]
        self._ops.append({"op": "locate", "path": shelves, "found": found})
        return found

    def move(self, shelves, parcel, side):
        """Gives a parcel a name that it never had before. Returns that, or None if it had moved already."""
        to = f"{side}/{parcel[2:].split('.')[0]}.{next(self._tokens)}"
        reply, _ = self._request("rename", ["not_found"], from_=f"{shelves}/{parcel}", to=f"{shelves}/{to}")
        self._ops.pop()
        if not reply["ok"]:
            return None
        self.wrote = True
        self._ops.append({"op": "move", "path": shelves, "from": parcel, "to": to})
        return to

    def write_sheet(self, sheet, offset, length):
        """Writes at an offset. The append to the sheet's log reveals in which order such blind writes took effect."""
        token = self.append(f"{sheet}/log")
        op = self._change("write", path=f"{sheet}/data", offset=offset, data=content.noise(token, length))
        op.update(token=token, length=length)

    def truncate_sheet(self, sheet, size):
        token = self.append(f"{sheet}/log")
        self._change("truncate", path=f"{sheet}/data", size=size).update(token=token)

    def read_sheet(self, sheet, offset, length):
        reply, op = self._request("read", path=f"{sheet}/data", offset=offset, length=length)
        op.update(op="range", got=len(reply["data"]), crc=zlib.crc32(reply["data"]))

    def clone_sheet(self, sheet, folder):
        path = f"{folder}/{next(self._tokens)}"
        self._change("clone", from_=sheet, to=path).update(path=path)

    def read_cells(self, path, offset, length, via=None):
        """`via` is another name that leads to the same file just now."""
        reply, op = self._request("read", path=via or path, offset=offset, length=length)
        op.update(_alias(path, via), op="cells", held=content.parse_cells(reply["data"], offset, length))
        if op["held"] is None:
            op["garbage"] = reply["data"][:4096].hex()

    def read_nothing(self, path, offset, length):
        """Reads what it has itself cut off or removed."""
        reply, op = self._request("read", ["not_found"], path=path, offset=offset, length=length)
        op.update(op="nothing", got=len(reply.get("data", b"")))

    def patch_cells(self, path, run, via=None):
        token = next(self._tokens)
        data = b"".join(content.cell(number, token) for number in run)
        op = self._change("write", path=via or path, offset=run.start * content.CELL_BYTES, data=data)
        op.update(_alias(path, via), op="patch", first=run.start, end=run.stop, token=token)

    def flush(self):
        self._request("flush")

    def arrange(self, op, **fields):
        """A change that sets the scene or clears it, and that the checker does not model."""
        self._change(op, **fields).update(op="arrange")

    def _change(self, op, **fields):
        _, noted = self._request(op, **fields)
        self.wrote = True
        return noted

    def _request(self, op, expected=(), **fields):
        reply = self._call(op, **fields)
        noted = {"op": op, **{k.rstrip("_"): v for k, v in fields.items() if k != "data"}}
        self._ops.append(noted)
        if not reply["ok"] and reply["error"] not in expected:
            noted.update(error=reply["error"], message=reply.get("message"), errno=reply.get("errno"))
            raise Failed
        return reply, noted

    def _call(self, op: str, **fields: object) -> dict:
        """Notes how long the request had waited at which the client first gave up."""
        start = now()
        self._sent.add(op)
        reply = self._batch.call(op, txn=self._label, **fields)
        if reply.get("error") == "unavailable" and not self._unavailable:
            self._unavailable = dict(op=op, message=reply.get("message"), waited_s=now() - start)
        return reply

    def _result_of(self, reply):
        if reply["ok"]:
            return "committed"
        if reply["error"] == "hung":
            self._recorder.add("stuck", what=f"the commit of transaction {self.number} got no reply in {HANG_S} s")
        return "unknown" if reply["error"] in ("gone", "hung") else reply["error"]


def _alias(path, via):
    return {"path": path, "via": via} if via not in (None, path) else {}


class Labelled(Transaction):
    """`begin` and `commit` on a client's `pactfs batch`."""

    def _begin(self):
        self._label, self._batch = str(self.number), self._client.batch()
        self.txid = self._request("begin")[0]["txid"]
        self._ops.pop()

    def _end(self, commit):
        reply = self._call("commit" if commit else "abort")
        return self._result_of(reply) if commit else "abandoned"


class UnderRun(Transaction):
    """`pactfs run` around a `pactfs batch`, whose requests join that transaction."""

    COMMAND: list = ["run", "--", "sh", "-c", '"$PACTFS" batch']

    def _begin(self):
        self._batch = Batch(self._client.program, self.COMMAND, subprocess.PIPE)

    def _end(self, commit):
        process = self._batch.process
        if not commit:
            process.kill()
        self._batch.end_input()
        try:
            code = process.wait(HANG_S)
        except subprocess.TimeoutExpired:
            process.kill()
            process.wait()
            return self._result_of({"ok": False, "error": "hung"})
        with process.stderr:
            if not commit:
                return "abandoned"
            said = process.stderr.read().decode(errors="replace")
        if code == 3 and (txid := re.search(r"\b\d+-\d+\b", said)):
            self.txid = txid[0]
        if code not in (0, 1, 3):
            self._recorder.add("death", node="pactfs run", code=code, log=said[-2000:], excuse=None)
        if code == 1 and ", and then " in said:
            return "conflict"
        return {0: "committed", 1: "refused"}.get(code, "unknown")


class Mounted(UnderRun):
    """`pactfs run --mount` around a program that makes system calls."""

    COMMAND = ["run", "--mount", "--", sys.executable, SYSCALLS]


class OnMount(Transaction):
    """One operation on an everyday mount. A change that fails may have committed, and has no id to ask about."""

    def __init__(self, recorder, mount, hold_s):
        super().__init__(recorder, mount, "mount")
        self._hold_s, self._failure = hold_s, None

    def _begin(self):
        self._batch = self._client.batch()

    def _request(self, op, expected=(), **fields):
        try:
            return super()._request(op, expected, hold_s=self._hold_s, **fields)
        except Failed:
            self._ops[-1]["mount"] = folder_of(self._batch.process)
            if op not in ("append", "create", "rename"):
                raise
        noted = self._ops[-1]
        self._failure = {**noted, "error": noted.pop("error")}
        return {"ok": True}, noted

    def _end(self, commit):
        if self._failure:
            self._ops.append(self._failure)
            return "unknown"
        return "committed" if commit else "abandoned"


class AtSnapshot(Transaction):
    """Reads a named snapshot, with a command for each request. That is a transaction which only reads."""

    def _begin(self):
        self._label, self._batch = f"check-{self.number}", self
        if self._client.program.run("snapshot", "create", self._label)[0] != 0:
            raise Failed

    def call(self, op, txn, path, offset=0, length=1 << 30):
        start = now()
        command = ["ls"] if op == "list" else ["cat", "--offset", offset, "--length", length]
        code, output, said = self._client.program.run(*command, "--at", txn, path)
        if code != 0:
            error = "hung" if code is None else "unavailable" if now() > start + GIVE_UP_S else "unreadable"
            return {"ok": False, "error": error, "message": said.decode(errors="replace")}
        return {"ok": True, "names": output.decode().split()} if op == "list" else {"ok": True, "data": output}

    def _end(self, commit):
        self._client.program.run("snapshot", "delete", self._label)
        return "committed" if commit else "abandoned"


class Alone(Transaction):
    """One append with no label, which the client commits and retries by itself."""

    def _begin(self):
        self._batch = self._client.batch()

    def append(self, path):  # type: ignore[override]
        token = next(self._tokens)
        self.wrote = True
        self._ops.append({"op": "append", "path": path, "token": token})
        self._reply = self._call("append", path=path, data=content.element(token))
        self.txid = self._reply.get("txid")

    def _end(self, _commit):
        return self._result_of(self._reply)
