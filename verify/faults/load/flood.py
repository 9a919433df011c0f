"""A flood is a few seconds of creates, as fast as one client can send them. Batches then fill, and queue."""

import contextlib
import itertools
import json
import subprocess
import threading

from record import now

PADDING = "n" * 200


def flood(load, folder, until):
    """Records how many of the names that were acknowledged are then missing."""
    load.insist("mkdir", path=folder, parents=True)
    start, pipes = now(), dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, bufsize=0)
    with load.observer.program.spawn("batch", **pipes) as process:
        threading.Thread(target=_send, args=[process.stdin, folder], daemon=True).start()
        threading.Timer(until - now(), process.kill).start()
        replies = map(json.loads, process.stdout.read().split(b"\n")[:-1])
    acknowledged = {_name(reply["id"]) for reply in replies if reply["ok"]}
    missing = acknowledged.difference(load.insist("list", path=folder).get("names", []))
    load.recorder.add("flood", start=start, path=folder, acknowledged=len(acknowledged), missing=len(missing))
    load.insist("remove", path=folder, recursive=True)


def _send(pipe, folder):
    with contextlib.suppress(BrokenPipeError, ValueError):
        for first in itertools.count(0, 100):
            requests = ({"id": n, "op": "create", "path": f"{folder}/{_name(n)}"} for n in range(first, first + 100))
            pipe.write("".join(json.dumps(request) + "\n" for request in requests).encode())


def _name(number):
    return f"{number}{PADDING}"
