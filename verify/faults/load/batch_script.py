#!/usr/bin/env python3
"""The batch script of `--scripts`. Every line that it writes is its run's mark: the restart count, and a random number.

It imports nothing of ours, since `sbatch` copies it. Its diary is outside pactfs, and so shows what really ran.
Usage: sbatch batch_script.py DIARY LINES EXIT_CODE
"""

import mmap
import os
import random
import signal
import sys
import time

LINE_S, TRAPPED, WRITE_FAILED = 0.1, 4, 9


def main(diary_path: str, lines: int, code: int) -> None:
    mark = f"{os.environ.get('SLURM_RESTART_COUNT', 0)}-{random.getrandbits(40)}"
    line, diary = f"{mark}\n".encode(), os.open(diary_path, os.O_WRONLY | os.O_APPEND)

    def append(name: str) -> int:
        os.write(file := os.open(name, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644), line)
        return file

    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    os.write(diary, f"{mark} begun\n".encode())
    try:
        with open("input") as file:
            file.read()
        for _ in range(lines):
            os.close(append("trail"))
            time.sleep(LINE_S)
            # Python's `sigtimedwait` makes up a signal if it is paused past its time.
            if signal.SIGTERM in signal.sigpending():
                code = TRAPPED
                break
        # It syncs none of these.
        append("open")
        os.write(1, line)
        os.ftruncate(mapped := os.open("mapped", os.O_RDWR | os.O_CREAT, 0o644), len(line))
        mapping = mmap.mmap(mapped, len(line))
        os.closerange(mapped, mapped + 2)  # Python has a second descriptor, whose closing would commit the store.
        mapping.write(line)
    except OSError as error:
        os.write(diary, f"{mark} errno-{error.errno}\n".encode())
        code = WRITE_FAILED
    os.write(diary, f"{mark} exit-{code}\n".encode())
    os._exit(code)


if __name__ == "__main__":
    main(sys.argv[1], int(sys.argv[2]), int(sys.argv[3]))
