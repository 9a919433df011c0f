"""One recording machine: its record, its clock, and the programs through which it uses the cluster."""

import collections
import contextlib
import http.client
import itertools
import json
import os
import subprocess
import threading
import time
import traceback

from machines.clock import Clock
from machines.doors import Batch, Refused
from machines.layout import GUEST, OWNER, STRANGER, WrongAnswer

# These may cost time, and say nothing about a file.
NO_ANSWER = (Refused, OSError, http.client.HTTPException)


class Machine:
    def __init__(self, options):
        self.options, self.number = options, options.number
        options.record.mkdir(parents=True, exist_ok=True)
        self.earlier_records = sorted(options.record.glob(f"{self.number}.*.jsonl"))
        self.life = f"{self.number}.{len(self.earlier_records)}"
        self._record = os.open(options.record / f"{self.life}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._log = (options.record / f"{self.number}.log").open("a")
        self._tokens = itertools.count()
        self.clock = Clock(options.clock, lambda what: self.add("void", what=what))
        self.add("life", machine=self.number, machines=options.machines, wall=time.time(), end=self.clock.latest())
        # Half of the machines give up soon, so that some commits end as unknown.
        self.timeout = ["--timeout", "5s" if self.number % 2 and not options.last else "30s"]
        pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE}
        self.batches = {user: Batch(self.start(*self.words(user), "batch", **pipes)) for user in (OWNER, GUEST, STRANGER)}
        self.batch = self.batches[OWNER]

    def add(self, event, **fields):
        """One `write`, so the event outlives this process however that ends."""
        os.write(self._record, json.dumps({"event": event, **fields}, separators=(",", ":")).encode() + b"\n")

    def token(self):
        return f"{self.life}.{next(self._tokens)}"

    def words(self, user):
        return ["--cluster", self.options.keys / f"{user}.toml", *self.timeout]

    def start(self, *arguments, **streams):
        process = subprocess.Popen(["pactfs", *arguments], stderr=self._log, **{"stdout": self._log, **streams})

        def report_death():
            status = process.wait()
            # A power cut may reach it a moment before it reaches us.
            time.sleep(2)
            self.add("wrong", promise="alive", what=f"pactfs {arguments} ended with {status}")

        threading.Thread(target=report_death, daemon=True).start()
        return process

    def run(self, *arguments, user=OWNER, data=b""):
        return subprocess.run(["pactfs", *self.words(user), *arguments], input=data, capture_output=True)

    def output(self, *arguments, user=OWNER, data=b""):
        done = self.run(*arguments, user=user, data=data)
        if done.returncode:
            raise Refused({1: "failed"}.get(done.returncode, "unknown"), done.stderr.decode()[-300:])
        return done.stdout

    @contextlib.contextmanager
    def noting_errors(self, work):
        try:
            yield
        except WrongAnswer as wrong:
            self.add("wrong", promise="bytes", what=f"{work}: {wrong}", end=self.clock.latest())
        except NO_ANSWER as error:
            kind = getattr(error, "kind", None) or getattr(error, "errno", None) or type(error).__name__
            self.add("error", work=work, kind=kind, what=str(error)[:200], end=self.clock.latest())
            time.sleep(0.2)
        except Exception:
            self.add("void", what=traceback.format_exc())
            time.sleep(5)

    def note_reads(self, via, start, reads, **more):
        self.add("txn", id=self.token(), via=via, start=start, end=self.clock.latest(), reads=reads, writes=[], **more)

    def change(self, token, via, start, reads, writes, send, refusals, txid=None):
        """Records a change before `send` makes it, and its result afterwards. Only `refusals` say that it did not happen."""
        self.add("txn", id=token, via=via, start=start, end=self.clock.latest(), reads=reads, writes=writes, txid=txid)
        try:
            send()
        except Refused as refusal:
            result = "failed" if refusal.kind in refusals else "unknown"
            self.add("result", id=token, result=result, kind=refusal.kind, end=self.clock.latest())
            if result == "unknown" and txid:
                self.ask_outcome(token, txid)
            if refusal.kind not in ("conflict", 412, "abandoned"):
                raise
        else:
            self.add("result", id=token, result="committed", end=self.clock.latest())

    def ask_outcome(self, token, txid):
        while (state := self.batch.call("outcome", txid=txid)["state"]) == "open":
            time.sleep(1)
        result = {"committed": "committed", "aborted": "failed"}[state]
        self.add("result", id=token, result=result, kind="outcome", end=self.clock.latest())


class Watch:
    """One thread's quick looks. Of a run of equal answers it records the first and the last: the earliest and the stalest."""

    RUN_SECONDS = 2

    def __init__(self, machine, via):
        self._machine, self._via, self._lane, self._runs = machine, via, machine.token(), {}

    def look(self, key, user, call, ask):
        start = self._machine.clock.earliest()
        answer = ask()
        look = {"key": key, "user": user, "answer": answer, "start": start, "end": self._machine.clock.latest()}
        first, last, calls = self._runs.get((key, user), (None, None, collections.Counter()))
        if first and first["answer"] == answer and start - first["start"] < self.RUN_SECONDS:
            calls[call] += 1
            self._runs[key, user] = (first, look, calls)
        else:
            if last:
                self._machine.add("look", via=self._via, lane=self._lane, calls=calls, **last)
            self._machine.add("look", via=self._via, lane=self._lane, calls={call: 1}, **look)
            self._runs[key, user] = (look, None, collections.Counter())
        return answer
