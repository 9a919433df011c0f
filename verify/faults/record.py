"""The record of a run: what clients sent and got back, and what was done to the nodes meanwhile.

A record is a folder of `*.jsonl` or `*.jsonl.gz` files with one event a line; docs/internals/fault-check.md lists the events.
Times are seconds on the monotonic clock of the one machine that runs all the clients, so no fault can move them.
"""

import gzip
import json
import threading
import time
from pathlib import Path


def now():
    return time.monotonic()


class Recorder:
    """Appends events from any thread. `logs` is a folder for what the processes print."""

    def __init__(self, folder):
        self.logs = Path(folder) / "logs"
        self.logs.mkdir(parents=True, exist_ok=True)
        self._file = gzip.open(Path(folder) / "events.jsonl.gz", "xt", compresslevel=1)
        self._lock = threading.Lock()
        self.add("clock", wall=time.time())

    def add(self, event, **fields):
        line = json.dumps({"event": event, "at": now(), **fields}, separators=(",", ":"))
        with self._lock:
            if not self._file.closed:
                self._file.write(line + "\n")
                if event not in ("txn", "probe", "outcome"):
                    self._file.flush()

    def close(self):
        with self._lock:
            self._file.close()


def read_events(folder):
    """Yields every event. A record that was cut short yields what it has, and lacks its `end`."""
    for path in sorted(Path(folder).glob("*.jsonl*")):
        with (gzip.open if path.suffix == ".gz" else open)(path, "rt") as lines:
            try:
                yield from map(json.loads, lines)
            except EOFError:
                pass
