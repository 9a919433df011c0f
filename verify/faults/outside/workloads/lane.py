"""What every lane can do: use each interface, learn how a change ended, and read a whole tree."""

import base64
import json
import os
import random
import re
import shutil
import subprocess
import sys
import time
from pathlib import Path

import pactfs as library

import steps as do
from rig import PACTFS, Log, now, pactfs

HERE = Path(__file__).resolve().parent.parent
TXID = re.compile(r"\b\d+-\d+\b")


class Lane:
    user = "ada"

    def __init__(self, name, home, seed):
        self.name, self.home, self.draw, self.count = name, home, random.Random(f"{seed}{name}"), 0
        self.seed, self.write = seed, Log(home / f"events/{name}.jsonl")
        self.fs = library.connect(home / f"{self.user}.toml")
        self.scratch = home / f"scratch/{name}"
        self.scratch.mkdir(exist_ok=True)
        self.batch = None

    def log(self, event, **fields):
        self.write(event, lane=self.name, **fields)

    def token(self):
        self.count += 1
        return f"{self.name}.{self.seed}.{self.count}"

    def command(self, *arguments, **options):
        return pactfs(self.home, self.user, *arguments, **options)

    def patience(self):
        """Impatient commands meet exit codes 1 and 3 far more often."""
        return self.draw.choice([0.05, 0.1, 0.2, 0.3, 0.5] if "IMPATIENT" in os.environ else [30, 30, 30, 2, 1, 0.3])

    def hurried(self, *arguments, **options):
        timeout = self.patience()
        return {**self.command("--timeout", f"{int(timeout * 1000)}ms", *arguments, **options)[0], "timeout": timeout}

    def ask(self, op, **fields):
        """One request to this lane's `pactfs batch`."""
        if not self.batch:
            self.batch = subprocess.Popen([PACTFS, "batch", "--cluster", self.home / f"{self.user}.toml"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        if "data" in fields:
            fields["data"] = base64.b64encode(fields["data"]).decode()
        start = now()
        self.batch.stdin.write(json.dumps({"id": 1, "op": op, **fields}).encode() + b"\n")
        self.batch.stdin.flush()
        reply = json.loads(self.batch.stdout.readline())
        return reply if reply["ok"] else {"ok": False, "error": reply["error"], "said": reply["message"], "start": start, "end": now(), "txid": reply.get("txid")}

    def insist(self, function, *arguments, **options):
        """For what a lane needs before it can begin."""
        while True:
            try:
                return function(*arguments, **options)
            except OSError:
                if self.stopped():
                    raise SystemExit
                time.sleep(0.3)

    def resolve(self, said):
        """Asks about the transaction that a message names, until the answer is final."""
        named = TXID.search((said or "").rpartition("; retrying")[2])  # Earlier tries name their own.
        answers, start = [], now()
        while named and now() - start < 120:
            done, out = self.command("txn", "outcome", named[0])
            answers.append({**done, "state": out.decode().strip()})
            if done["exit"] == 0 and "open" not in answers[-1]["state"]:
                break
            time.sleep(0.3)
        return {"txid": named and named[0], "answers": answers[-3:]}

    def ended(self, done):
        """A command's end, in the words that all interfaces share."""
        result = {0: "done", 1: "failed", 3: "unknown"}.get(done["exit"], done["exit"])
        return {**done, "result": result, **({"outcome": self.resolve(done["said"])} if result == "unknown" else {})}

    def called(self, function):
        """The same for a call of the package."""
        start = now()
        reply = do.attempt(lambda: function() and None)
        return self.replied(start, reply)

    def replied(self, start, reply):
        done = {"start": start, "end": now(), "result": "done"}
        if not reply["ok"]:
            done.update(result="failed", error=reply["error"], said=reply["said"])
            if reply["error"] in ("OutcomeUnknown", "unknown"):
                done.update(result="unknown", outcome=self.resolve(reply.get("txid") or reply["said"]))
            elif reply["error"] == "EIO":
                done["result"] = "unknown"
        return done

    def stopped(self):
        return (self.home / "stop").exists()

    def main(self):
        while not self.stopped():
            self.once()
        self.log("lane_done")

    def look(self, root, how, at=None):
        """Reads a whole tree, in one transaction."""
        start, flag, seen = now(), ["--at", at] if at else [], {}
        if how == "get":
            target = self.scratch / "got"
            shutil.rmtree(target, ignore_errors=True)
            timeout = 30 if self.name == "final" else self.patience()
            seen = {**self.command("--timeout", f"{int(timeout * 1000)}ms", "get", "-r", *flag, root, target)[0], "timeout": timeout}
            if seen["exit"] == 0:
                seen["view"] = do.local_view(target, links=False)
            elif target.exists():
                seen["left_behind"] = len(os.listdir(target))
        elif how == "ls":
            seen, out = self.command("ls", "-lR", "--json", *flag, root)
            if seen["exit"] == 0:
                keys = {"file": ("size", "links", "copies"), "dir": ("copies",), "symlink": ("target",)}
                seen["view"] = {e["name"]: {k: e[k] for k in ("type", "mode", *keys[e["type"]])} for e in json.loads(out)}
        elif how == "runmount":
            seen, out = self.command("run", "--mount", "--", sys.executable, "-S", HERE / "steps.py", "calls", root, 0, stdin=b'[{"op":"look"}]')
            if out:
                seen = {**json.loads(out), "exit": seen["exit"]}
        elif how == "mount":
            seen = do.attempt(do.local_view, f"{self.home}/{self.draw.choice(['mountA', 'mountB'])}{root}", True)
        else:
            def read():
                if at:
                    return do.library_view(self.fs.at(at), root)
                with self.fs.transaction() as txn:
                    return do.library_view(txn, root)
            seen = do.attempt(read)
        self.log("look", **{**seen, "root": root, "how": how, "snapshot": at, "start": start, "end": now()})
        return seen.get("view")
