"""Trees that one lane changes through every interface, while another user reads them."""

import gc
import json
import os
import shlex
import shutil
import signal
import sys
import time
import warnings


import steps as do
from common import content, crc
from rig import PACTFS, now
from workloads.lane import HERE, Lane

SIZES = [1, 100, 3000, 4096, 33000, 65536, 70000, 150000]
TREES = ["tree1", "tree2", "tree3", "tree4"]


class Tree(Lane):
    """Changes a tree of its own through every interface in turn. A change whose end is not known is that tree's last."""

    VIAS = {"cli": 12, "run": 3, "runmount": 2, "joined": 1, "python": 4, "transaction": 4, "open": 3, "fsspec": 1, "batch": 3, "mount": 6, "snapshot": 1}
    LOOKS = 1
    CALLS = ["write", "append", "truncate", "mkdir", "mv", "rm", "ln", "symlink", "chmod"]
    OPS = {"cli": CALLS + ["put", "put", "puttree", "puttree", "cp", "cp", "copies"], "mount": CALLS, "runmount": CALLS + ["put"],
           "batch": ["write", "append", "truncate", "mkdir", "mv", "cp", "rm"], "open": ["put", "append"], "fsspec": ["put"], "python": CALLS + ["put", "cp"]}
    OPS.update(run=OPS["cli"], joined=OPS["python"], transaction=OPS["python"])

    def once(self):
        self.root, self.view, self.snapshots = f"/trees/{self.token()}", {}, []
        self.insist(self.fs.mkdir, self.root, parents=True)
        self.log("tree", root=self.root)
        self.announce()
        for _ in range(40):
            if self.stopped():
                break
            via = self.draw.choices(list(self.VIAS), self.VIAS.values())[0]
            if via == "snapshot":
                self.snapshot()
                continue
            steps = self.plan(via)
            done = getattr(self, "by_" + via)(steps)
            self.log("change", root=self.root, via=via, steps=steps, **done)
            if done["result"] not in ("done", "failed", "aborted") and not done.get("outcome", {}).get("txid"):
                break
            if done["result"] == "done" and self.draw.random() > self.LOOKS:
                continue
            how = self.draw.choice(["get", "ls", "python", "python", "mount"] if self.LOOKS == 1 else ["ls"])
            self.view = view if (view := self.look(self.root, how)) is not None else self.view
            time.sleep(self.draw.uniform(0, 0.15) * self.LOOKS)
        for name in self.snapshots[1:] if self.draw.random() < 0.2 else self.snapshots:
            self.look(self.root, "get", name)
            done = self.hurried("snapshot", "delete", name)
            self.log("snapshot_deleted", name=name, **done)

    def announce(self):
        (self.scratch / "new").write_text(json.dumps({"root": self.root, "snapshots": self.snapshots}))
        (self.scratch / "new").rename(self.scratch / "current")

    def snapshot(self):
        name = self.token()
        done = self.hurried("snapshot", "create", name)
        self.log("snapshot", root=self.root, name=name, **done)
        if done["exit"] == 0:
            self.snapshots.append(name)
            self.announce()

    def plan(self, via):
        steps = [self.step(via) for _ in range(self.draw.randint(2, 5) if via in ("run", "runmount", "joined", "transaction", "batch", "fsspec") else 1)]
        if len(steps) > 1:
            if self.draw.random() < 0.3:
                steps.insert(self.draw.randrange(1, len(steps) + 1), {"op": "sleep", "seconds": self.draw.choice([0.3, 1, 2, 4])})
            if via in ("runmount", "joined", "transaction"):
                steps.insert(self.draw.randrange(len(steps) + 1), {"op": "look"})
        return steps

    def step(self, via):
        draw = self.draw
        of = lambda kind: [path for path, seen in self.view.items() if seen["type"] == kind]
        new = lambda letter: "".join(f"{p}/" for p in [draw.choice([""] + [d for d in of("dir") if d.count("/") < 2])] if p) + f"{letter}{draw.randrange(4)}"
        old = lambda kind: draw.choice(of(kind)) if of(kind) and draw.random() < 0.93 else new({"file": "f", "dir": "d", "symlink": "l"}[kind])
        op = "rm" if len(self.view) > 25 and "rm" in self.OPS[via] else draw.choice(self.OPS[via])
        data, calls = {"token": self.token(), "size": draw.choice(SIZES)}, via in ("mount", "runmount")
        kind = draw.choice(["file", "file", "dir", "symlink"])
        letter = {"file": "f", "dir": "d", "symlink": "l"}[kind]
        modes = {"file": [0o644, 0o640, 0o664, 0o755], "dir": [0o755, 0o750, 0o775]}
        if op == "put":
            step = {"path": draw.choice([old("file"), new("f")]), **data, "parents": not calls}
            if via in ("cli", "run"):
                step.update(mode=draw.choice(modes["file"]), mtime=draw.randrange(10**9, 15 * 10**8))
                if via == "cli" and of("dir") and draw.random() < 0.05:
                    step["path"] = draw.choice(of("dir"))
            elif via == "open":
                step["size"] = draw.choice([3000, 150000, 1300000])
        elif op == "puttree":
            step = {"path": new("d"), "entries": [{"path": "d0", "type": "dir", "mode": draw.choice(modes["dir"])}, {"path": "l0", "type": "symlink", "target": "f1"}] + [
                {"path": path, "type": "file", "token": self.token(), "size": draw.choice([0] + SIZES), "mode": draw.choice(modes["file"]), "mtime": draw.randrange(10**9, 15 * 10**8)}
                for path in draw.sample(["f0", "f1", "f2", "d0/f0", "d0/f1", "d0/f3"], 4)]}
        elif op in ("write", "append"):
            step = {"path": draw.choice([old("file"), old("file"), old("file"), new("f"), old("symlink")]), **data, "create": via != "mount"}
            if op == "write":
                step["offset"] = draw.choice([0, draw.randrange(70000), draw.randrange(300000), 65536])
        elif op == "truncate":
            step = {"path": old("file"), "size": draw.choice([0, draw.randrange(5000), draw.randrange(250000), 65536])}
        elif op == "mkdir":
            step = {"path": new("d"), "parents": False}
            if not calls and draw.random() < 0.4:
                step = {"path": new("d") + "/d1", "parents": True}
        elif op in ("mv", "cp"):
            kind, letter = ("file", "f") if (op, kind) == ("cp", "symlink") else (kind, letter)
            step = {"path": old(kind), "to": new(letter)}
            if op == "cp" and (step["to"] + "/").startswith(step["path"] + "/"):
                return self.step(via)
        elif op == "rm":
            step = {"path": old("dir" if len(self.view) > 25 and not calls else kind), "recursive": not calls and draw.random() < 0.8}
        elif op == "ln":
            step = {"path": old("file"), "to": new("f")}
        elif op == "symlink":
            step = {"path": new("l"), "target": f"f{draw.randrange(4)}"}
        else:
            kind = draw.choice(["file", "dir"])
            step = {"path": old(kind), **({"mode": draw.choice(modes[kind])} if op == "chmod" else {"copies": draw.choice([2, 3, 4])})}
        return {"op": op, **step}

    def local(self, path, spec):
        path.write_bytes(content(spec["token"], spec["size"]))
        if "mode" in spec:
            path.chmod(spec["mode"])
            os.utime(path, (spec["mtime"], spec["mtime"]))
        return path

    def words(self, step, place):
        """The command for a step, and the file for its stdin."""
        op, path, to = step["op"], f"{self.root}/{step.get('path')}", f"{self.root}/{step.get('to')}"
        source = self.scratch / f"source{place}"
        shutil.rmtree(source) if source.is_dir() else source.unlink(missing_ok=True)
        if op == "puttree":
            source.mkdir()
            for item in step["entries"]:
                if item["type"] == "dir":
                    (source / item["path"]).mkdir()
                    (source / item["path"]).chmod(item["mode"])
                elif item["type"] == "symlink":
                    (source / item["path"]).symlink_to(item["target"])
                else:
                    self.local(source / item["path"], item)
            return ["put", "-r", source, path], None
        if op == "put":
            return ["put", self.local(source, step), path], None
        if op in ("write", "append"):
            return ["write", *(["--append"] if op == "append" else ["--offset", step["offset"]]), path], self.local(source, step)
        return {"truncate": ["truncate", "--size", step.get("size"), path], "mkdir": ["mkdir", *["-p"] * step.get("parents", 0), path], "mv": ["mv", path, to],
                "cp": ["cp", "-r", path, to], "rm": ["rm", *["-r"] * step.get("recursive", 0), path], "ln": ["ln", path, to],
                "symlink": ["ln", "-s", step.get("target"), path], "chmod": ["chmod", f"{step.get('mode', 0):o}", path],
                "copies": ["set-copies", step.get("copies"), path]}[op], None

    def interruption(self, within):
        return {"kill_after": self.draw.uniform(0.005, within), "by": self.draw.choice([signal.SIGKILL, signal.SIGTERM, signal.SIGINT])} if self.draw.random() < 0.04 else {}

    def by_cli(self, steps):
        arguments, stdin = self.words(steps[0], 0)
        timeout = self.patience()
        done, _ = self.command("--timeout", f"{int(timeout * 1000)}ms", *arguments, stdin=stdin.read_bytes() if stdin else b"",
                               **self.interruption(0.04))
        return {**self.ended(done), "timeout": timeout}

    def under_run(self, flags, program, stdin=b""):
        status, timeout = int(self.draw.random() < 0.15), self.patience()
        done, out = self.command("--timeout", f"{int(timeout * 1000)}ms", "run", *flags, "--", *program(status), stdin=stdin, **self.interruption(0.3))
        done = {**self.ended(done), "timeout": timeout, "wished": "abort" if status else "commit"}
        return done, [line for line in out.decode().splitlines(keepends=True) if line.endswith("\n")]

    def by_run(self, steps):
        lines = []
        for place, step in enumerate(steps):
            if step["op"] == "sleep":
                lines.append(f"sleep {step['seconds']}; echo 0")
            else:
                arguments, stdin = self.words(step, place)
                lines.append(f"{shlex.join(map(str, [PACTFS, *arguments]))} < {stdin or '/dev/null'}; echo $?")
        done, replies = self.under_run([], lambda status: ["sh", "-c", "\n".join(lines + [f"exit {status}"])])
        return {**done, "replies": [{"ok": line == "0\n", "error": "exit " + line.strip()} for line in replies]}

    def by_runmount(self, steps, flags=("--mount",), how="calls"):
        done, replies = self.under_run(flags, lambda status: [sys.executable, HERE / "steps.py", how, self.root, status], json.dumps(steps).encode())
        return {**done, "replies": list(map(json.loads, replies))}

    def by_joined(self, steps):
        return self.by_runmount(steps, (), "joined")

    def by_python(self, steps):
        return self.called(lambda: do.by_library(self.fs, self.root, steps[0]))

    def by_mount(self, steps):
        start, mount = now(), self.draw.choice(["mountA", "mountB"])
        return {**self.replied(start, do.attempt(do.by_calls, f"{self.home}/{mount}{self.root}", steps[0])), "mount": mount}

    def deliberately(self, work, abort):
        """Runs `work`, which raises KeyError if it is to abort."""
        start = now()
        try:
            return {**self.called(work), "wished": "abort" if abort else "commit"}
        except KeyError:
            return {"start": start, "end": now(), "result": "aborted", "wished": "abort"}

    def by_transaction(self, steps):
        replies, abort = [], self.draw.random() < 0.15

        def work():
            with self.fs.transaction() as txn:
                for step in steps:
                    replies.append(do.attempt(do.by_library, txn, self.root, step))
                if abort:
                    raise KeyError
        return {**self.deliberately(work, abort), "replies": replies}

    def by_open(self, steps):
        step = steps[0]
        data, ending = content(step["token"], step["size"]), self.draw.choice(["close"] * 4 + ["exception", "finally", "garbage"])

        def work():
            file = self.fs.open(f"{self.root}/{step['path']}", "wb" if step["op"] == "put" else "ab", parents=step["op"] == "put")
            file.write(data[:len(data) // 2])
            file.flush()
            time.sleep(self.draw.choice([0, 0, 0.2, 1]))
            if ending == "garbage":
                with warnings.catch_warnings():
                    warnings.simplefilter("ignore")
                    del file
                    gc.collect()
                raise KeyError
            if ending == "finally":
                try:
                    raise KeyError
                finally:
                    file.close()
            with file:
                if ending == "exception":
                    raise KeyError
                file.write(data[len(data) // 2:])
        return self.deliberately(work, ending != "close")

    def by_fsspec(self, steps):
        import fsspec
        spec, replies, abort = fsspec.filesystem("pactfs", cluster=str(self.home / f"{self.user}.toml")), [], self.draw.random() < 0.25

        def put(step):
            if step["op"] == "sleep":
                return time.sleep(step["seconds"])
            with spec.open(f"{self.root}/{step['path']}", "wb") as file:
                file.write(content(step["token"], step["size"]))

        def work():
            with spec.transaction:
                for step in steps:
                    replies.append(do.attempt(put, step))
                if abort:
                    raise KeyError
        return {**self.deliberately(work, abort), "replies": replies}

    def by_batch(self, steps):
        start, replies = now(), []
        begun = self.ask("begin", txn="t")
        if not begun["ok"]:
            return {**self.replied(start, begun), "replies": []}
        for step in steps:
            op, path = step["op"], f"{self.root}/{step.get('path')}"
            if op == "sleep":
                time.sleep(step["seconds"])
                replies.append({"ok": True})
                continue
            fields = {"from": path, "to": f"{self.root}/{step['to']}"} if "to" in step else {"path": path}
            fields.update({k: step[k] for k in ("offset", "parents", "recursive") if k in step})
            fields.update({"data": content(step["token"], step["size"])} if "token" in step else {"size": step["size"]} if "size" in step else {})
            replies.append(self.ask({"mv": "rename", "cp": "clone", "rm": "remove"}.get(op, op), txn="t", **fields))
        if self.draw.random() < 0.15:
            self.ask("abort", txn="t")
            return {"start": start, "end": now(), "result": "aborted", "wished": "abort", "replies": replies}
        return {**self.replied(start, self.ask("commit", txn="t")), "replies": replies, "wished": "commit"}


class Hasty(Tree):
    """Only commands, one straight after another, so that faults often find one committing."""

    VIAS, LOOKS = {"cli": 12, "run": 1, "snapshot": 1}, 0.2


class Onlooker(Lane):
    """Another user reads the trees while they change."""

    user = "bob"

    def once(self):
        time.sleep(self.draw.uniform(0, 0.1))
        try:
            current = json.loads((self.home / f"scratch/{self.draw.choice(TREES)}/current").read_text())
        except FileNotFoundError:
            return
        how = self.draw.choice(["get", "ls", "ls", "python", "python", "python", "runmount", "file", "snapshot"])
        if how == "snapshot":
            if current["snapshots"]:
                self.look(current["root"], self.draw.choice(["get", "ls", "python"]), self.draw.choice(current["snapshots"]))
        elif how == "file":
            path, opened = f"f{self.draw.randrange(4)}", []

            def read():
                with self.fs.open(f"{current['root']}/{path}", "rb", buffering=0) as file:
                    opened.append(now())
                    data = file.read(2000)
                    time.sleep(self.draw.choice([0.1, 0.5, 2]))
                    data += file.read()
                return {path: {"type": "file", "size": len(data), "crc": crc(data)}}
            start = now()
            seen = do.attempt(read)
            self.log("look", **{**seen, "root": current["root"], "how": "file", "only": path, "start": start, "end": now(), "opened": (opened or [now()])[0]})
        else:
            self.look(current["root"], how)
