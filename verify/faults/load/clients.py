"""The `pactfs` program as a client: single commands, and `pactfs batch` processes that may be paused or killed."""

import base64
import itertools
import json
import os
import signal
import subprocess
import sys
import threading
from concurrent import futures
from pathlib import Path

# A client gives up after 30 s. Allow for its being paused, and for several retries inside one request.
HANG_S = 150


class Program:
    """Runs `pactfs` against one cluster. `prefix` is a command that runs it in a network namespace, say."""

    def __init__(self, path, cluster_file, prefix=()):
        self.path, self.cluster_file, self.prefix = str(path), cluster_file, list(prefix)
        self._env = {**os.environ, "PACTFS": self.path} | (
            {"PACTFS_CLUSTER": str(cluster_file)} if cluster_file else {}
        )

    def spawn(self, *args, **options):
        return subprocess.Popen([*self.prefix, self.path, *map(str, args)], env=self._env, **options)

    def run(self, *args, timeout=HANG_S):
        """Returns the exit code, and the bytes of stdout and stderr. The code is None if it had to be killed."""
        with self.spawn(*args, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            try:
                output, errors = process.communicate(timeout=timeout)
            except subprocess.TimeoutExpired:
                process.kill()
                return None, b"", b""
        return process.returncode, output, errors

    def report(self, *args, timeout=HANG_S):
        """What a command prints with `--json`, whatever its exit code; None if it printed nothing."""
        _, output, _ = self.run(*args, "--json", timeout=timeout)
        return json.loads(output) if output.strip() else None


class Batch:
    """One process that speaks the `pactfs batch` protocol, shared between threads.

    Two errors are ours: `gone` when the process ended before replying, and `hung` when it never replied.
    """

    def __init__(self, program, args=("batch",), stderr=None):
        self.process = program.spawn(*args, stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=stderr)
        self._ids = itertools.count(1)
        self._waiting = {}
        self._ended = False
        self._sending = threading.Lock()
        threading.Thread(target=self._receive, daemon=True).start()

    def call(self, op, **fields):
        """Returns the reply. `data` is bytes both ways, and `from` is spelt `from_`."""
        request = {"id": next(self._ids), "op": op, **{k.rstrip("_"): v for k, v in fields.items() if v is not None}}
        if "data" in request:
            request["data"] = base64.b64encode(request["data"]).decode()
        reply = futures.Future()
        with self._sending:
            if self._ended:
                return {"ok": False, "error": "gone"}
            self._waiting[request["id"]] = reply
            try:
                self.process.stdin.write(json.dumps(request).encode() + b"\n")
                self.process.stdin.flush()
            except BrokenPipeError:
                return {"ok": False, "error": "gone"}
        try:
            return reply.result(HANG_S)
        except futures.TimeoutError:
            return {"ok": False, "error": "hung", "message": f"its threads' states: {self._thread_states()}"}

    def end_input(self):
        with self._sending:
            self._ended = True
            try:
                self.process.stdin.close()
            except BrokenPipeError:
                pass

    def _thread_states(self):
        """Tells a client that is stopped (T) or spinning (R) from one that waits (S)."""
        stats = Path(f"/proc/{self.process.pid}/task").glob("*/stat")
        return "".join(stat.read_text().rpartition(") ")[2][0] for stat in stats)

    def _receive(self):
        with self.process.stdout as lines:
            for line in lines:
                if not line.endswith(b"\n"):
                    break  # Killed in the middle of a reply.
                reply = json.loads(line)
                if "data" in reply:
                    reply["data"] = base64.b64decode(reply["data"])
                self._waiting.pop(reply["id"]).set_result(reply)
        self.end_input()
        for reply in self._waiting.values():
            reply.set_result({"ok": False, "error": "gone"})


class Client:
    """A user who keeps one `pactfs batch` running, and starts another when it has gone."""

    role = "client"
    UNREACHABLE = 1  # The exit code of a client that could not reach the cluster, which it may say.

    def __init__(self, name, program, recorder):
        self.name, self.program, self._recorder = name, program, recorder
        self._batch = None
        self._lock = threading.Lock()

    def batch(self):
        with self._lock:
            if self._batch and (code := self._batch.process.poll()) is not None:
                if code != self.UNREACHABLE:
                    self._recorder.add("death", node=self.name, code=code, log="", excuse=None)
                self._batch = None
            if not self._batch:
                with open(self._recorder.logs / f"{self.name}.log", "ab") as log:
                    self._batch = self._launch(log)
            return self._batch

    def call(self, op, **fields):
        return self.batch().call(op, **fields)

    def start(self):
        self.batch()

    def kill(self):
        with self._lock:
            if self._batch:
                self._batch.process.kill()
                self._batch.process.wait()
            self._batch = None

    def pause(self):
        self.batch().process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.batch().process.send_signal(signal.SIGCONT)

    def _launch(self, log):
        return Batch(self.program, stderr=log)


class PythonClient(Client):
    """The same, with the Python package that is installed in the folder `package` in the place of `pactfs batch`."""

    UNREACHABLE = None

    def __init__(self, name, program, recorder, package):
        super().__init__(name, program, recorder)
        self._package = package

    def _launch(self, log):
        python = Program(sys.executable, self.program.cluster_file, self.program.prefix)
        return Batch(python, [Path(__file__).with_name("library.py"), self._package], log)
