"""Ordinary users: each has a key, a `pactfs batch`, and jobs of their own."""

import subprocess
import tempfile
from pathlib import Path

from content import GROUPS
from load.clients import Client, Program
from load.jobs import ENDED


class Keys:
    """The files with which the users reach the cluster, issued by the administrator's `program`."""

    def __init__(self, program):
        self._folder = tempfile.TemporaryDirectory()
        for user, group in GROUPS.items():
            code, _, said = program.run("user", "add", user, "--group", group, "--out", self.file(user))
            if code != 0:
                raise OSError(said.decode())

    def program(self, user, like):
        """Runs as `user`, on the same host as the program `like`."""
        return Program(like.path, self.file(user), like.prefix)

    def file(self, user):
        return Path(self._folder.name) / f"{user}.toml"


class User(Client):
    def __init__(self, name, program, load):
        super().__init__(name, program, load.recorder)
        self._load = load

    def insist(self, op, **fields):
        return self._load.insist(op, client=self, **fields)

    def tree(self, path):
        """The bytes of every file below a folder that nobody is changing, by relative path."""
        files = {}
        for name in self.insist("list", path=path).get("names", []):
            if self.insist("stat", path=f"{path}/{name}").get("type") == "dir":
                files |= {f"{name}/{below}": data for below, data in self.tree(f"{path}/{name}").items()}
            else:
                files[name] = self.insist("read", path=f"{path}/{name}").get("data", b"")
        return files

    def say(self, *words):
        """Runs a command, and returns its exit code and what it said."""
        code, output, errors = self.program.run(*words)
        return dict(code=code, said=(output + errors).decode(errors="replace")[-600:])

    def with_spec(self, verb, spec, *flags):
        with tempfile.NamedTemporaryFile("w", suffix=".toml") as file:
            file.write(spec)
            file.flush()
            return self.say("job", verb, *flags, file.name)

    def submit(self, name, spec):
        while self.with_spec("submit", spec)["code"] != 0 and not self.program.report("job", "status", name):
            self._load.rest(0.5)

    def wait(self, name, meanwhile=lambda: None):
        """Returns the job's status once it has ended, with the exit code of `job wait`."""
        quiet = dict(stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while True:
            waiter = self.program.spawn("job", "wait", name, **quiet)
            try:
                while waiter.poll() is None:
                    meanwhile()
                    self._load.rest(0.05)
            finally:
                waiter.kill()
            if (status := self.program.report("job", "status", name) or {}).get("state") in ENDED:
                kept = ["state", "user", "output", "error", "attempts", "conflicts"]
                return {**{key: status[key] for key in kept}, "wait_code": waiter.returncode}
            self._load.rest(0.5)

    def attempts(self, name):
        while (attempts := self.program.report("job", "logs", name)) is None:
            self._load.rest(0.5)
        kept = ["stage", "task", "attempt", "outcome", "rival", "memory_bytes"]
        return [{key: it[key] for key in kept} for it in attempts]
