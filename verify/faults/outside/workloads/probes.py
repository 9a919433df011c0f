"""Steady, small requests that find stalls of writes and leaks of a closed file."""

import threading
import time

import pactfs as library

import steps as do
from common import content
from rig import now
from workloads.lane import Lane


class Probe(Lane):
    user = "cyd"

    def once(self):
        time.sleep(0.05)
        self.log("probe", **self.called(lambda: self.fs.put("/probe", content(self.token(), 2000))))


class Stranger(Lane):
    """Tries a file that is secret only while it is closed to her."""

    user = "cyd"

    def once(self):
        if not hasattr(self, "eve"):
            self.eve = library.connect(self.home / "eve.toml")
            threading.Thread(target=self.pry, daemon=True).start()
        for mode, text in ((0o600, b"secret"), (0o644, b"public")):
            def change(txn):
                txn.put("/secret", text)
                txn.chmod("/secret", mode)
            do.attempt(lambda: self.fs.transact(change))
            time.sleep(0.1)

    def pry(self):
        while not self.stopped():
            start, seen = now(), do.attempt(lambda: self.eve.read("/secret").decode())
            self.log("pry", start=start, end=now(), got=seen.get("view") or seen["error"])
            time.sleep(0.07)
