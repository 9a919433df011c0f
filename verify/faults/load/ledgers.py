"""Ledgers are tables without holes, made for *side reads*: short reads that any name-replica may locate.

A transaction makes up to 70 of them, by any of a ledger's names, and in between changes what those names hold. The record
calls a ledger by its usual path, whatever name was used, so the rules for a table's cells judge it all.

    N/cells    a ledger
    N.soft     a symbolic link to it
    N.hard     a hard link, to those that are never replaced
"""

import content
from content import CELL_BYTES, FIRST_CELL_OF_HOLE

LEDGERS, HARD_LINKED, CELLS = 4, 2, FIRST_CELL_OF_HOLE


class Ledgers:
    def __init__(self, root):
        self._root = root

    def build(self, txn):
        for n in range(LEDGERS):
            txn.arrange("mkdir", path=self._folder(n), parents=True)
            txn.arrange("write", path=self._path(n), offset=0, data=b"".join(content.cell(c, 0) for c in range(CELLS)))

    def links(self):
        """The commands that make them."""
        soft = [["ln", "-s", f"{n}/cells", f"{self._folder(n)}.soft"] for n in range(LEDGERS)]
        return soft + [["ln", self._path(n), f"{self._folder(n)}.hard"] for n in range(HARD_LINKED)]

    def audit(self, txn):
        for n in range(LEDGERS):
            txn.read_cells(self._path(n), 0, CELLS * CELL_BYTES)

    def reading_steps(self, draw):
        places = [(draw.randrange(LEDGERS), draw.randrange(CELLS)) for _ in range(draw.choice([4, 10, 70]))]
        return [self._read(n, range(cell, CELLS)[: draw.choice([1, 1, 3, 100])]) for n, cell in places]

    def patching_steps(self, draw):
        """Reads a few cells over and over, and overwrites some. It may take a detour on the way."""
        width = draw.choice([8, CELLS])
        places = [(draw.randrange(LEDGERS), draw.randrange(width)) for _ in range(draw.randint(2, 6))]
        reads = [self._read(n, range(cell, cell + 1)) for n, cell in places]
        steps = reads + draw.choices(reads, k=draw.choice([0, 0, 3, 40]))
        for n, cell in draw.sample(places, draw.randint(1, len(places) - 1)):
            steps.insert(draw.randint(len(reads), len(steps)), self._patch(n, range(cell, cell + 1)))
        if draw.random() < 0.15:
            steps.insert(draw.randint(1, len(steps)), draw.choice([self._swap, self._cut, self._replace]))
        return steps + draw.sample(reads, draw.randint(0, len(reads)))

    def _read(self, n, run):
        def step(txn, draw):
            txn.read_cells(self._path(n), run.start * CELL_BYTES, len(run) * CELL_BYTES, via=self._any_name(n, draw))

        return step

    def _patch(self, n, run):
        return lambda txn, draw: txn.patch_cells(self._path(n), run, via=self._any_name(n, draw))

    # Detours. Within each, a name no longer holds what it does in the transaction's snapshot.

    def _swap(self, txn, draw):
        """Exchanges two ledgers or their folders, reads each by the other's name, and puts them back."""
        one, other = draw.sample(range(LEDGERS), 2)
        name, spare = draw.choice([self._path, self._folder]), self._spare(txn)

        def exchange():
            for source, target in [(name(one), spare), (name(other), name(one)), (spare, name(other))]:
                txn.arrange("rename", from_=source, to=target)

        exchange()
        for n, via in [(one, other), (other, one)]:
            txn.read_cells(self._path(n), draw.randrange(CELLS) * CELL_BYTES, CELL_BYTES, via=self._path(via))
        exchange()

    def _cut(self, txn, draw):
        """Cuts off the last cells, finds them gone, and writes them anew."""
        n, tail = draw.randrange(LEDGERS), range(CELLS - draw.randint(1, 4), CELLS)
        self._read(n, tail)(txn, draw)
        txn.arrange("truncate", path=self._any_name(n, draw), size=tail.start * CELL_BYTES)
        txn.read_nothing(self._any_name(n, draw), draw.choice(tail) * CELL_BYTES, CELL_BYTES)
        self._patch(n, tail)(txn, draw)

    def _replace(self, txn, draw):
        """Puts a clone in a ledger's place, so that older snapshots are left reading a removed file."""
        n, spare = draw.randrange(HARD_LINKED, LEDGERS), self._spare(txn)
        txn.arrange("clone", from_=self._path(n), to=spare)
        txn.arrange("remove", path=self._path(n))
        txn.read_nothing(self._any_name(n, draw), draw.randrange(CELLS) * CELL_BYTES, CELL_BYTES)
        txn.arrange("rename", from_=spare, to=self._path(n))

    def _folder(self, n):
        return f"{self._root}/{n}"

    def _path(self, n):
        return f"{self._folder(n)}/cells"

    def _spare(self, txn):
        return f"{self._root}/spare-{txn.number}"

    def _any_name(self, n, draw):
        links = ["soft", "hard"] if n < HARD_LINKED else ["soft"]
        return self._path(n) if draw.random() < 0.6 else f"{self._folder(n)}.{draw.choice(links)}"
