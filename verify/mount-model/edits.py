"""Random changes to an open file. Each is a function of a descriptor, so that the model's file can be given it too."""

import ctypes
import mmap
import os
import random
from collections.abc import Callable

Edit = Callable[[int], object]
# The edges of pages, of read-ahead and of blocks are multiples of these.
UNITS = (1, 4096, 65536)
KEEP_SIZE, PUNCH_HOLE, ZERO_RANGE = 0x01, 0x02, 0x10
LIBC = ctypes.CDLL(None, use_errno=True)


def amount(dice: random.Random) -> int:
    return max(1, dice.choice(UNITS) * dice.randint(0, 3) + dice.choice((-1, 0, 1, dice.randrange(4096))))


def fallocate(descriptor: int, mode: int, offset: int, length: int) -> None:
    if LIBC.fallocate64(descriptor, mode, ctypes.c_int64(offset), ctypes.c_int64(length)):
        raise OSError(ctypes.get_errno(), "fallocate")


def store(descriptor: int, offset: int, data: bytes) -> None:
    with mmap.mmap(descriptor, 0) as mapping:
        mapping[offset : offset + len(data)] = data


def append(dice: random.Random) -> tuple[str, Edit]:
    parts = [dice.randbytes(amount(dice) // 4 + 1) for _ in range(dice.randint(1, 3))]
    # The model's descriptor has no O_APPEND.
    return f"append {sum(map(len, parts))}", lambda it: (os.lseek(it, 0, os.SEEK_END), os.writev(it, parts))[1]


def in_place(dice: random.Random, size: int, may_map: bool) -> tuple[str, Edit]:
    offset, data = dice.choice((0, size, dice.randint(0, size), amount(dice))), dice.randbytes(amount(dice))
    match dice.choice(("write", "write", "truncate", "fallocate", "store")):
        case "truncate":
            return f"truncate {offset}", lambda it: os.ftruncate(it, offset)
        case "fallocate":
            mode = dice.choice((0, KEEP_SIZE, KEEP_SIZE | PUNCH_HOLE, ZERO_RANGE))
            return f"fallocate {mode:#x} {offset}+{len(data)}", lambda it: fallocate(it, mode, offset, len(data))
        case "store" if may_map and offset < size:
            return f"store {offset}+{len(data)}", lambda it: store(it, offset, data[: size - offset])
        case _:
            return f"write {offset}+{len(data)}", lambda it: os.pwrite(it, data, offset)
