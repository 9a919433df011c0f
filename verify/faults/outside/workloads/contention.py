"""Files that many lanes change at once: logs and a counter."""

import os
import time

from common import content, entry
from rig import PACTFS, now
from workloads.lane import Lane

LOGS = 200


class Appender(Lane):
    """All append to one file. In a transaction they also overwrite one range, and make a name in one folder."""

    def once(self):
        time.sleep(self.draw.uniform(0, 0.15))
        number = int((now() - float((self.home / "began").read_text())) / 15) % LOGS
        path, token, size = f"/logs/{number}", self.token(), self.draw.choice([10, 500, 500, 4000, 70000])
        data, via, start = entry(token, size), self.draw.choice(["batch", "batch", "cli", "python", "mountA", "mountB"]), now()
        if via == "batch":
            replies = [self.ask("begin", txn="t")]
            if replies[0]["ok"]:
                replies += [self.ask("append", txn="t", path=path, data=data), self.ask("write", txn="t", path=path + ".sheet", offset=100, data=content(token, 5000)),
                            self.ask("create", txn="t", path=f"{path}.names/{token}")]
                time.sleep(self.draw.choice([0, 0.02, 0.1, 0.5]))
                replies.append(self.ask("commit", txn="t"))
            done = self.replied(start, replies[-1] if replies[-1]["ok"] or replies[-1]["error"] == "unknown" else next(r for r in replies if not r["ok"]))
            done["refused_steps"] = [r["error"] for r in replies[:-1] if not r["ok"]]
        elif via == "cli":
            timeout = self.patience()
            done = {**self.ended(self.command("--timeout", f"{int(timeout * 1000)}ms", "write", "--append", path, stdin=data)[0]), "timeout": timeout}
        elif via == "python":
            done = self.called(lambda: self.fs.append(path, data))
        else:
            def append():
                file = os.open(f"{self.home}/{via}{path}", os.O_WRONLY | os.O_APPEND)
                try:
                    assert os.write(file, data) == len(data)
                finally:
                    os.close(file)
            done = {**self.called(append), "mount": via}
        self.log("append", path=path, token=token, size=size, via=via, **done)


class Counter(Lane):
    """Takes the next number, and writes its own token at that place."""

    user = "cyd"

    def once(self):
        time.sleep(self.draw.uniform(0, 0.1))
        token, taken = self.token(), []
        mark = f"{token:<31}\n".encode()
        if self.draw.random() < 0.7:
            def work(txn):
                number = int(txn.read("/counter/next"))
                taken.append(number)
                time.sleep(self.draw.choice([0, 0.01, 0.05]))
                txn.write("/counter/marks", number * 32, mark)
                txn.put("/counter/next", b"%d" % (number + 1))
            done, via = self.called(lambda: self.fs.transact(work)), "transact"
        else:
            script = 'n=$($0 cat /counter/next) && echo $n && $0 write --offset $((n * 32)) /counter/marks && echo $((n + 1)) | $0 put - /counter/next'
            done, out = self.command("run", "--retries", 30, "--", "sh", "-c", script, PACTFS, stdin=mark)
            done, via, taken = self.ended(done), "run", list(map(int, out.split()))
        self.log("count", token=token, via=via, taken=taken, **done)
