"""Bytes that say who wrote them, so that the record need not hold the bytes themselves.

Every write has a token, unique in the run, from which both its writer and its content follow.
"""

import collections
import functools
import random
import zlib

WRITES_PER_TXN = 100
ELEMENT_BYTES = 16
JOB_MAPS, JOB_REDUCES, MARK_KEYS, PATCH_TASKS = 6, 3, 12, 4
# Cells straddle pages, chunks and blocks. Half of a new table is one write, and the rest a hole.
CELLS, CELL_BYTES, FIRST_CELL_OF_HOLE = 256, 63 * ELEMENT_BYTES, 128
# What the races between mounts write: a file in three parts, and another that takes its place.
PARTS, USURPER = ["one,", "two,", "three"], "usurper"
# Each user's group. The main user does the work in the history of transactions, and counts words.
MAIN_USER, GROUPS = "ada", {"ada": "lab", "bob": "lab", "cy": "lab", "eve": "guests"}
SAMPLES, SAMPLE_LINES, COUNTERS, WIDE_TASKS, HOG_MIB = ["s0", "s1", "s2", "s3"], 20000, 6, 8, 96


def writer_of(token):
    return token // WRITES_PER_TXN


def element(token):
    """What an append adds to a list."""
    return b"%011d%04x\n" % (token, zlib.crc32(b"%d" % token) & 0xFFFF)


def parse_elements(data):
    """The tokens in a list's bytes, or None if any byte is not one that an append wrote."""
    chunks = [data[at : at + ELEMENT_BYTES] for at in range(0, len(data), ELEMENT_BYTES)]
    tokens = [int(chunk[:11]) for chunk in chunks if chunk[:11].isdigit()]
    return tokens if b"".join(map(element, tokens)) == data else None


def cell(number, token):
    """What a patch puts in a cell of a table. Token 0 is how it began."""
    is_hole = token == 0 and number >= FIRST_CELL_OF_HOLE
    return bytes(CELL_BYTES) if is_hole else element(token) * (CELL_BYTES // ELEMENT_BYTES)


def parse_cells(data, offset, length):
    """The token in each cell that a range touches, or None if any of it is missing or not of one version."""
    tokens, end = [], offset + length
    for number in range(offset // CELL_BYTES, -(-end // CELL_BYTES)):
        start, stop = max(offset, number * CELL_BYTES), min(end, (number + 1) * CELL_BYTES)
        part = data[start - offset : stop - offset]
        tokens.append(int(part[:11]) if part[:11].isdigit() else 0)
        if part != cell(number, tokens[-1])[: stop - start]:
            return None
    return tokens if len(data) == length else None


def noise(token, length):
    """What a write at an offset stores."""
    return random.Random(token).randbytes(length)


@functools.lru_cache(1)
def grown(seed):
    """All that a growing file may come to hold."""
    return noise(seed, 256 << 10)


def edition(seed, number):
    """One version of a file that keeps being replaced. Its length tells which."""
    return noise(seed + number, 5000 + number)


def chore(number):
    """What a task stores with everyday commands."""
    return noise(number, int(2 ** random.Random(number).uniform(0, 18.5)))


def has_effect(mark):
    """Whether the attempt of a fickle job that drew this mark changes anything."""
    return int(mark.rpartition(".")[2]) % 3 == 0


def job_input(job):
    """The words of each of a job's input files."""
    draw = random.Random(job)
    return [[f"w{draw.randrange(40)}" for _ in range(2000)] for _ in range(JOB_MAPS)]


def job_answer(job):
    return dict(collections.Counter(word for words in job_input(job) for word in words))


BUSY_FILES = [f"file-{n}" for n in range(100)]
BUSY_PIECE_BYTES = 20_000
BUSY_TURNS = 4  # After so many writes to a file, nothing older is left in it.


def busy_piece(version: int) -> tuple[str, int, bytes]:
    """The file, offset and bytes that make this version of the busy tree from the one before."""
    turn, number = divmod(version, len(BUSY_FILES))
    data = random.Random(f"busy {version}").randbytes(BUSY_PIECE_BYTES)
    # Pieces overlap, so that later points need parts of old blocks.
    return BUSY_FILES[number], turn % BUSY_TURNS * BUSY_PIECE_BYTES * 3 // 4, data


SCATTERED_BYTES, HEADER_BYTES = 1 << 20, 16


def scattered_edits(seed: int, version: int) -> list[tuple[int, bytes | None]]:
    """The offsets and bytes that make this version of a scattered file. No bytes means that all from there on becomes a hole."""
    draw = random.Random(f"scattered {seed} {version}")
    count, longest = draw.choice([(4, 9000), (40, 3000), (400, 500), (2500, 24)])
    edits: list[tuple[int, bytes | None]] = [
        (draw.randrange(HEADER_BYTES, SCATTERED_BYTES - longest), draw.randbytes(draw.randint(1, longest))) for _ in range(count)
    ]
    if draw.random() < 0.15:
        edits.insert(draw.randrange(count), (draw.randrange(SCATTERED_BYTES // 2, SCATTERED_BYTES), None))
    return [*edits, (0, b"%16d" % version)] if version else [(0, b"%16d" % 0 + draw.randbytes(SCATTERED_BYTES - HEADER_BYTES))]


def unpacked(seed: int) -> dict[str, bytes]:
    """The files of a tree that one mounted transaction makes."""
    draw = random.Random(f"unpacked {seed}")
    sizes = [int(2 ** draw.uniform(0, 17)) - 1 for _ in range(draw.randint(5, 60))]
    return {f"{draw.choice(['', 'a/', 'a/b/'])}{n}": draw.randbytes(size) for n, size in enumerate(sizes)}


def s3_object(token: int) -> bytes:
    """It begins with its token. One in 23 is large enough to be sent in two parts."""
    draw = random.Random(f"object {token}")
    size = (5 << 20) + draw.randrange(1 << 20) if token % 23 == 0 else int(2 ** draw.uniform(0, 19.5))
    return b"%16d" % token + draw.randbytes(size)
