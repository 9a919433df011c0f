"""A program that prints a long stream in bursts, and rests between them, so that faults find its block half full.

It imports nothing of ours, since tasks are given it as text. Usage: python3 feeder.py SEED LONGEST_REST_S
"""

import random
import sys
import time
from typing import BinaryIO

MIB = 1 << 20
# A stretch is 16 MiB and a block 64, so these end just at, or just beside, the edge of one.
EDGES = [16 * MIB + 1, 17 * MIB, 32 * MIB, 48 * MIB - 1, 64 * MIB - 1, 64 * MIB, 64 * MIB + 1, 80 * MIB]


def feed(output: BinaryIO, seed: int, longest_rest_s: float) -> None:
    draw = random.Random(seed)
    left = draw.choice(EDGES) if draw.random() < 0.4 else draw.randrange(17 * MIB, 100 * MIB)
    while left:
        # Most of it compresses well, since snapshots keep removed streams on small disks for minutes.
        length = min(left, draw.randrange(MIB // 2, 3 * MIB // 2))
        line = bytes(draw.choices(b"ACGT", k=100))
        piece = draw.randbytes(length) if draw.random() < 0.1 else (line * (length // 100 + 1))[:length]
        output.write(piece)
        output.flush()
        left -= len(piece)
        if draw.random() < 0.08 or not left:
            time.sleep(longest_rest_s * draw.random() ** 3)


if __name__ == "__main__":
    # Under PYTHONUNBUFFERED, `sys.stdout.buffer` drops the rest of a write that a pause interrupts.
    with open(sys.stdout.fileno(), "wb", closefd=False) as stdout:
        feed(stdout, int(sys.argv[1]), float(sys.argv[2]))
