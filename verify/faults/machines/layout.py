"""The files that the clients share, and their bytes. All content follows from its name and version, so a reader can check it."""

import functools
import random
import zlib

# These are pactfs's users, and also accounts that every Debian machine has, which a mount for all users needs.
OWNER, GUEST, STRANGER = "daemon", "games", "nobody"
GUESTS = "guests"

TABLES, CELLS, CELL_BYTES = 12, 2048, 40
BOARDS, GATES = 12, 8
SECRET = b"for the owner, and at times for the guest\n"
JOB_TASKS, JOB_KEYS = 24, 4


class WrongAnswer(Exception):
    """An answer that no version of any file would give."""


def expect(holds, what):
    if not holds:
        raise WrongAnswer(what)


def stride(table):
    """Dense tables are folded by gathering their bytes. Sparse ones have clean pages, which readers find through maps."""
    return 64 if table % 2 == 0 else 4096


@functools.cache
def blank_table(table):
    return random.Random(table).randbytes(CELLS * stride(table))


def cell(table, index, version, token):
    text = f"{version} {token}"
    return f"{text} {zlib.crc32(f'{table} {index} {text}'.encode()):x}".ljust(CELL_BYTES).encode()


def parse_cells(table, first, length, data):
    """Gives [key, version, token] for each cell in `length` bytes that were read from cell `first` on."""
    step, blank = stride(table), blank_table(table)
    expect(len(data) == length, f"table {table} gave {len(data)} bytes for {length}")
    cells = []
    for index, offset in enumerate(range(0, length, step), first):
        slot = data[offset : offset + step]
        original = blank[index * step : index * step + len(slot)]
        version, token = 0, None
        if slot != original:
            words = slot[:CELL_BYTES].decode("latin-1").split()
            expect(len(words) == 3 and words[0].isdecimal(), f"cell {table}/{index} holds {slot[:CELL_BYTES]!r}")
            version, token = int(words[0]), words[1]
            expect(slot == cell(table, index, version, token) + original[CELL_BYTES:], f"cell {table}/{index} is damaged")
        cells.append([f"tables/{table}/{index}", version, token])
    return cells


def board_file(version):
    """Its size gives the version too, so a `stat` can be judged."""
    return f"{version}\n".encode().ljust(16 + version, b".")


def parse_board_file(data):
    version = len(data) - 16
    expect(data == board_file(version), f"a board's file holds {data[:20]!r} in {len(data)} bytes")
    return version


def parse_board_names(names):
    versions = [int(name[1:]) for name in names if name.startswith("v")]
    expect(len(versions) == 1 and len(names) == 3, f"a board lists {names}")
    return versions[0]


def gate_change(gate, version):
    """The arguments of `setfacl` for that version. Odd versions let the guest in: by name or by group, at a folder or a file."""
    entry = f"u:{GUEST}" if gate & 1 else f"g:{GUESTS}"
    path = f"/check/gates/{gate}" + ("" if is_folder_gate(gate) else "/secret")
    return f"-m {entry}:rX {path}" if version % 2 else f"-x {entry} {path}"


def is_folder_gate(gate):
    return bool(gate & 2)


def blob(key, version, token, size):
    head = f"{version} {token} {size}\n".encode()
    return head + random.Random(f"{key} {token}").randbytes(size - len(head))


def parse_blob(key, data):
    """Gives [key, version, token]. `data` is None if there is no such file."""
    if data is None:
        return [key, 0, None]
    words = data[:80].split(b"\n")[0].decode("latin-1").split()
    expect(len(words) == 3 and words[0].isdecimal() and words[2].isdecimal(), f"{key} begins with {data[:40]!r}")
    version, token, size = int(words[0]), words[1], int(words[2])
    expect(data == blob(key, version, token, size), f"{key} gave {len(data)} bytes that are not the {size} of {token}")
    return [key, version, token]


def parse_list(key, data):
    """Gives [key, length, checksum]. The last reading has the tokens themselves, against which the judge tries each checksum."""
    return [key, (data or b"").count(b"\n"), zlib.crc32(data or b"")]


def job_spec(name):
    """Each attempt draws a mark, appends it to a shared file, and sends it to every reduce. Some then fail, and some straggle."""
    return f"""
name = "{name}"
input = ["/check/tasks"]
format = "each-line"
output = "/check/jobs/{name}/output"
max_attempts = 100

[map]
command = '''
set -e
mark=$PACTFS_LINE-$SRANDOM
echo $mark | pactfs write --append /check/jobs/{name}/effects
sleep $((RANDOM % 20 ? 1 : 6))
((RANDOM % 8))
for key in $(seq {JOB_KEYS}); do printf '%s\\t%s\\n' $key $mark; done
'''

[reduce]
command = "cat"
tasks = 3
"""
