"""A worker's tasks run in executors, which outlive it. A fault of its machine must reach them too."""

import contextlib
import os
import select
import signal
from pathlib import Path


def signal_executors(data: Path, number: int) -> None:
    """`data` is the worker's folder. After SIGKILL this waits until they have gone."""
    for entry in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            # Their pid files are on a disk that a fault may have frozen or filled.
            if (entry / "comm").read_bytes() != b"pactfs-executor\n":
                continue
            with open(os.pidfd_open(int(entry.name)), "rb", buffering=0) as process:
                if bytes(data) in (entry / "cmdline").read_bytes().split(b"\0"):
                    signal.pidfd_send_signal(process.fileno(), number)
                    if number == signal.SIGKILL:
                        ending = select.poll()
                        ending.register(process)
                        ending.poll()
