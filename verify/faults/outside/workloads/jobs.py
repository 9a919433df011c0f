"""Jobs of every kind, whose inputs are spoilt and whose outputs are watched while they run."""

import contextlib
import gzip
import json
import subprocess
import threading
import time


import steps as do
from common import content, crc, reads, words
from rig import now
from workloads.lane import Lane


class Jobs(Lane):
    """No job here has a task that fails, unless its kind says so. So `max_attempts` is 1."""

    user = "cyd"
    MARK = 'set -e; mark=$PACTFS_ATTEMPT.$RANDOM$RANDOM; echo "{stage} $PACTFS_TASK $mark" | pactfs write --append {home}/marks\n'

    def once(self):
        self.name_, kind = self.token(), self.draw.choice(["reads", "reads", "reads", "count", "count", "replace", "replace", "timeout", "data", "long", "cancel"])
        self.place = f"/jobs/{self.name_}"
        self.insist(self.fs.put, f"{self.place}/marks", b"")
        getattr(self, "job_" + kind)()

    def mark(self, stage):
        return self.MARK.format(stage=stage, home=self.place)

    def output(self, path):
        def read():
            with self.fs.transaction() as txn:
                if not txn.exists(path):
                    return {"absent": True}
                return {"mode": txn.stat(path).mode, "files": {name: txn.read(f"{path}/{name}").decode("latin-1") for name in txn.listdir(path)}}
        return do.attempt(read)

    def run(self, kind, spec, facts, inputs=(), then=None, name=None):
        name = name or self.name_
        spec = {"name": name, "input": [f"{self.place}/in"], "output": f"{self.place}/out", "max_attempts": 1, **spec}
        value = lambda v: "{" + ", ".join(f"{k} = {value(x)}" for k, x in v.items()) + "}" if isinstance(v, dict) else json.dumps(v)
        (file := self.scratch / f"{name}.toml").write_text("".join(f"{k} = {value(v)}\n" for k, v in spec.items()))
        for path, data in inputs:
            self.insist(self.fs.put, f"{self.place}/{path}", data)
        polls, stop, before = [], threading.Event(), self.insist(lambda: self.output(spec["output"]).get("view") or self.fs.stat("/nowhere"))

        def poll():
            while not stop.wait(0.04):
                start, seen = now(), self.output(spec["output"])
                if seen["ok"]:
                    digest = crc(json.dumps(seen["view"], sort_keys=True).encode())
                    if polls and polls[-1]["digest"] == digest:
                        polls[-1]["last"] = start
                    else:
                        polls.append({"digest": digest, "first": now(), "last": start})
                    stop.wait(0.3 * ("absent" not in seen["view"] and kind != "replace"))
        poller = threading.Thread(target=poll)
        poller.start()
        submits, waits, extra = [], [], {}
        while not submits or submits[-1]["exit"] != 0 and len(submits) < 40:
            time.sleep(0.5 * bool(submits))
            submits.append(self.hurried("job", "submit", file))
            if submits[-1]["exit"] == 1:
                time.sleep(2)
                submits[-1]["status_later"] = json.loads(self.command("job", "status", name, "--json")[1] or "{}").get("state")
        if submits[-1]["exit"] == 0:
            extra = then and then() or {}
            while not waits or waits[-1]["exit"] != "stuck" and len(waits) < 200 and waits[-1]["status"].get("state") not in ("published", "failed", "cancelled"):
                done = self.hurried("job", "wait", name, limit=240)
                waits.append({**done, "status": json.loads(self.command("job", "status", name, "--json")[1] or "{}")})
        stop.set()
        poller.join()
        attempts = [{k: a[k] for k in ("stage", "task", "attempt", "outcome", "cause", "reason", "stderr", "worker", "duration_ms")}
                    for a in json.loads(self.command("job", "logs", name, "--json")[1] or "[]")]
        after = self.insist(lambda: self.output(spec["output"]).get("view") or self.fs.stat("/nowhere"))
        marks = self.insist(self.fs.read, f"{self.place}/marks").decode()
        self.log("job", kind=kind, name=name, spec=spec, facts=facts, submits=submits, waits=waits, polls=polls, before=before, after=after, marks=marks, attempts=attempts, **extra)

    def spoil(self, paths):
        """After the submission."""
        def change():
            for path in paths:
                path = f"{self.place}/{path}"
                with contextlib.suppress(OSError):
                    self.draw.choice([lambda: self.fs.put(path, b"spoilt\n"), lambda: self.fs.remove(path), lambda: self.fs.write(path, 3, b"spoilt" * 900),
                                      lambda: self.fs.truncate(path, 10), lambda: self.fs.append(path, b"more\n")])()
            with contextlib.suppress(OSError):
                self.fs.put(f"{self.place}/in/late", b"late\n")
        return change

    def job_reads(self):
        draw, inputs, files = self.draw, [], []
        form = draw.choice(["fastq", "fastq", "fastq-interleaved", "lines"])
        for n in range(draw.randint(1, 3)):
            token, count, packing = self.token(), draw.choice([1, 300, 900]), draw.choice(["plain", "plain", "gzip", "members", "bgzf", "bgzf"])
            joiner = "{}\t{}\t+\t{}\n" if form == "lines" else "{}\n{}\n+\n{}\n"
            data = "".join(joiner.format(*read) for read in reads(token, count, form == "fastq-interleaved")).encode()
            cut = draw.randrange(len(data))
            data = {"plain": lambda: data, "gzip": lambda: gzip.compress(data, 1), "members": lambda: gzip.compress(data[:cut], 1) + gzip.compress(data[cut:], 1),
                    "bgzf": lambda: subprocess.run(["bgzip", "-c"], input=data, capture_output=True, check=True).stdout}[packing]()
            inputs.append((f"in/{n}" + ("" if packing == "plain" else ".gz"), data))
            files.append({"token": token, "count": count, "packing": packing})
        paste = {"fastq": "paste - - - -", "lines": "cat", "fastq-interleaved": "paste - - - - - - - -"}[form]
        command = f"sleep 0.$((RANDOM % 6)); {paste} | awk -F'\\t' '{{print $1 \"\\t\" substr($2,1,5) length($2) substr($NF,length($NF)-3) NF $5}}'"
        spec = {"format": form, "split": draw.choice(["16KiB", "40KiB", "64KiB"]), "map": {"command": command}}
        if partition := draw.choice([None, "hash", "range", "range"]):
            spec["reduce"] = {"command": "sleep 0.$((RANDOM % 9)); cat", "tasks": draw.choice([1, 3, 5]), "partition": partition}
        self.run("reads", spec, {"files": files}, inputs, self.spoil([path for path, _ in inputs]))

    def job_count(self):
        tokens, total = [self.token() for _ in range(3)], "awk -F'\\t' '$1 < k {print \"unsorted\\t1\"} $1 != k {if (NR > 1) print k \"\\t\" n; k = $1; n = 0} {n += $2} END {if (NR) print k \"\\t\" n}'"
        inputs = [(f"in/{n}", "".join(word + "\n" for word in words(token, 6000)).encode()) for n, token in enumerate(tokens)]
        spec = {"split": "16KiB", "env": {"LC_ALL": "C"},
                "setup": {"command": self.mark("setup") + "sleep 0.$((RANDOM % 9)); echo $mark | pactfs put - $PACTFS_OUT/setup"},
                "map": {"command": self.mark("map") + 's=$(pactfs cat $PACTFS_OUT/setup); sed "s/$/\\t1/"; sleep 0.$((RANDOM % 9)); printf "setup $s\\t1\\nmap $PACTFS_TASK $mark\\t1\\n"'},
                "combine": {"command": total}, "reduce": {"command": total, "tasks": 3}}
        self.run("count", spec, {"tokens": tokens, "words": 6000}, inputs, self.spoil([path for path, _ in inputs]))

    def marking(self, extra=""):
        return {"command": self.mark("map") + extra + 'echo "map $PACTFS_TASK $mark"'}

    def job_replace(self):
        output = f"/jobs/latest-{self.name}"
        self.insist(self.fs.mkdir, output, parents=True)
        self.insist(self.fs.chmod, output, self.draw.choice([0o750, 0o755, 0o700]))
        tasks = self.draw.randint(2, 7)
        self.run("replace", {"format": "each-line", "output": output, "replace": True, "map": self.marking("sleep 0.$((RANDOM % 9)); ")}, {"tasks": tasks}, [("in", b"x\n" * tasks)])

    def job_timeout(self):
        always = self.draw.random() < 0.3
        late = self.draw.choice(["sleep 9", "{ sleep 9 & }"])
        slow = f"if [ $PACTFS_TASK = 1 ] && {'true' if always else '[ $PACTFS_ATTEMPT = 0 ]'}; then {late}; fi; "
        self.run("timeout", {"format": "each-line", "timeout": "2s", "max_attempts": 2 if always else 30, "duplicates": False, "map": self.marking(slow)},
                 {"tasks": 3, "always": always}, [("in", b"x\n" * 3)])

    def job_long(self):
        self.run("long", {"format": "each-line", "duplicates": False, "map": self.marking("sleep 5; pactfs stat /jobs > /dev/null; ")}, {"tasks": 3}, [("in", b"x\n" * 3)])

    def job_cancel(self):
        def cancel():
            time.sleep(self.draw.uniform(0, 0.9))
            return {"cancel": self.hurried("job", "cancel", self.name_)}
        self.run("cancel", {"format": "each-line", "map": self.marking("sleep 0.4; ")}, {"tasks": 3}, [("in", b"x\n" * 3)], cancel)

    def job_data(self):
        """Its tasks copy files from `data` to `outputs`. A second job waits for it, and sums what it published."""
        tokens = [self.token() for _ in range(3)]
        inputs = [(f"files/{token}", content(token, 9000).hex().encode()) for token in tokens] + [("in", "".join(token + "\n" for token in tokens).encode())]
        command = f"sleep 0.$((RANDOM % 9)); sleep $((RANDOM % 3)); cat $PACTFS_DATA{self.place}/files/$PACTFS_LINE > $PACTFS_LINE.copy; true"
        follower = {"input": [f"{self.place}/out"], "output": f"{self.place}/sums", "format": "bytes", "after": [self.name_], "map": {"command": "md5sum"}}
        thread = threading.Thread(target=lambda: self.run("after", follower, {"tokens": tokens}, name=self.name_ + "-after"))

        def then():
            thread.start()
            self.spoil([path for path, _ in inputs[:3]])()
        self.run("data", {"format": "each-line", "map": {"command": command, "data": True, "outputs": ["*.copy"]}}, {"tokens": tokens}, inputs, then)
        if thread.ident:
            thread.join()
