"""A table is one file of cells, which many transactions read and overwrite, several ranges at a time.

A cell holds its writer's token over and over, so any part of it says which version it is. Nobody overwrites a cell
without reading some of it first, which puts its versions in order. Other cells are only read, which shows write skew.
Unlike a sheet, a table has no log: nothing but the validation of byte ranges keeps its transactions apart.
"""

import content
from content import CELL_BYTES, CELLS, ELEMENT_BYTES

# The last cells are dealt out in turn, and each is written by one owner alone.
OWNERS = 4
SHARED_CELLS = CELLS - 4 * OWNERS


class Table:
    def __init__(self, path):
        self.path = path

    def build(self, txn):
        written = b"".join(content.cell(number, 0) for number in range(content.FIRST_CELL_OF_HOLE))
        txn.arrange("write", path=self.path, offset=0, data=written)
        txn.arrange("truncate", path=self.path, size=CELLS * CELL_BYTES)

    def audit(self, txn):
        txn.read_cells(self.path, 0, CELLS * CELL_BYTES)

    def shared_steps(self, draw):
        """Reads a few runs of cells, and overwrites parts of some. Then reads some again."""
        width = draw.choice([12, 48, SHARED_CELLS])
        start = draw.randrange(0, SHARED_CELLS, width)
        runs = [_part_of(range(start, start + width), draw) for _ in range(draw.randint(2, 6))]
        steps = reads = [self._read(run) for run in runs]
        for at in draw.sample(range(len(runs)), draw.randint(1, len(runs) - 1)):
            place = draw.randint(steps.index(reads[at]) + 1, len(steps))
            steps = [*steps[:place], self._patch(_part_of(runs[at], draw)), *steps[place:]]
        return steps + [read for read in reads if draw.random() < 0.2]

    def own_steps(self, owner, draw):
        """Touches only cells that nobody else writes, though others write their neighbours."""
        runs = [range(cell, cell + 1) for cell in draw.sample(range(SHARED_CELLS + owner, CELLS, OWNERS), 3)]
        return [*map(self._read, runs), *map(self._patch, runs[:2])]

    def _read(self, run):
        def step(txn, draw):
            start, end = run.start * CELL_BYTES, run.stop * CELL_BYTES
            if draw.random() < 0.5:
                start += draw.randrange(0, CELL_BYTES, ELEMENT_BYTES)
                end -= draw.randrange(0, min(CELL_BYTES, end - start), ELEMENT_BYTES)
            txn.read_cells(self.path, start, end - start)

        return step

    def _patch(self, run):
        return lambda txn, _draw: txn.patch_cells(self.path, run)


def _part_of(cells, draw):
    return cells[draw.randrange(len(cells)) :][: draw.choice([1, 1, 2, 4])]
