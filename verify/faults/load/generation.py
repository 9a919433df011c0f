"""A generation is a folder on which a few hundred transactions contend, and the random steps that they take in it.

Moving on to a new one keeps lists short and disks small. An old one is read in full, left to live through more faults,
and read again before it is removed.

    lists/N          files that grow by appends
    names/N/         folders whose few possible names are fought over
    shelves/{a,b}/   parcels: folders that are renamed back and forth
    sheets/N/        `data`, written and truncated at random offsets, and `log`, which orders those writes
    clones/          clones of sheets, which outlive them
    table            see `load.table`
"""

from load.table import Table

LISTS, NAME_FOLDERS, NAMES, PARCELS, SHEETS = 16, 4, 16, 4, 4
SHEET_BYTES = 384 << 10


class Generation:
    def __init__(self, root):
        self.root = root
        self.table = Table(f"{root}/table")
        self.begun = self.users = 0
        self.audited, self.has_sheets = False, True
        self.sampled_txids = []
        self._parcels = [f"a/{n}.0" for n in range(PARCELS)]

    def build(self, txn):
        folders = ["lists", "clones", "shelves/b", *(f"shelves/{parcel}/inside" for parcel in self._parcels)]
        folders += [f"names/{n}" for n in range(NAME_FOLDERS)] + [f"sheets/{n}" for n in range(SHEETS)]
        for folder in folders:
            txn.arrange("mkdir", path=f"{self.root}/{folder}", parents=True)
        for n in range(SHEETS):
            txn.arrange("create", path=f"{self.root}/sheets/{n}/data")
            txn.arrange("create", path=f"{self.root}/sheets/{n}/log")
        self.table.build(txn)

    def audit(self, txn):
        """Reads everything."""
        self.table.audit(txn)
        for n in range(LISTS):
            txn.read_list(f"{self.root}/lists/{n}")
        for n in range(NAME_FOLDERS):
            txn.list(f"{self.root}/names/{n}")
        txn.locate(f"{self.root}/shelves")
        sheets = [f"{self.root}/clones/{name}" for name in txn.list(f"{self.root}/clones")]
        sheets += [f"{self.root}/sheets/{n}" for n in range(SHEETS) if self.has_sheets]
        for sheet in sheets:
            txn.read_list(f"{sheet}/log")
            txn.read_sheet(sheet, 0, 2 * SHEET_BYTES)

    def mixed_steps(self, draw):
        """The steps of one transaction. The checker does not replay a transaction's own changes to a sheet or a
        parcel, so those are read before they are changed."""
        steps = draw.choices(
            [self.append, self.read_list, self.measure_list, self.create, self.stat, self.list],
            [10, 8, 2, 2, 1, 1],
            k=draw.randint(1, 4),
        )
        chances = [(self.read_sheet, 0.2), (self.clone_sheet, 0.02), (self.change_sheet, 0.2), (self.move, 0.15)]
        return steps + [step for step, chance in chances if draw.random() < chance]

    def reading_steps(self, draw):
        steps = [self.read_list, self.read_list, self.measure_list, self.stat, self.list, self.read_sheet, self.locate]
        return draw.choices(steps, k=draw.randint(2, 5))

    def single_step(self, draw):
        """What an everyday mount does atomically."""
        steps = [self.append, self.read_list, self.measure_list, self.create, self.stat, self.list, self.move_unseen]
        return draw.choices(steps, [6, 4, 4, 1, 1, 1, 1])[0]

    def snapshot_steps(self, draw):
        """Steps that read only what exists from the start."""
        return draw.choices([self.read_sheet, self.list, self.locate], [4, 1, 1], k=6)

    def blind_steps(self, draw):
        """Steps that read nothing that others change, so that even a slow transaction is likely to commit."""
        return [self.change_sheet] * draw.randint(2, 4)

    def append(self, txn, draw):
        txn.append(self._pick(draw, "lists", LISTS))

    def read_list(self, txn, draw):
        txn.read_list(self._pick(draw, "lists", LISTS))

    def measure_list(self, txn, draw):
        txn.measure_list(self._pick(draw, "lists", LISTS))

    def create(self, txn, draw):
        txn.create(f"{self._pick(draw, 'names', NAME_FOLDERS)}/{draw.randrange(NAMES)}")

    def stat(self, txn, draw):
        txn.stat(f"{self._pick(draw, 'names', NAME_FOLDERS)}/{draw.randrange(NAMES)}")

    def list(self, txn, draw):
        txn.list(self._pick(draw, "names", NAME_FOLDERS))

    def locate(self, txn, _draw):
        self._parcels = txn.locate(f"{self.root}/shelves") or self._parcels

    def move(self, txn, draw):
        if draw.random() < 0.6:
            self.locate(txn, draw)
        self.move_unseen(txn, draw)

    def move_unseen(self, txn, draw):
        txn.move(f"{self.root}/shelves", draw.choice(self._parcels), draw.choice("ab"))

    def read_sheet(self, txn, draw):
        sheet = self._pick(draw, "sheets", SHEETS)
        if draw.random() < 0.4:
            txn.read_list(f"{sheet}/log")
        txn.read_sheet(sheet, draw.randrange(SHEET_BYTES), int(2 ** draw.uniform(8, 18)))

    def change_sheet(self, txn, draw):
        sheet = self._pick(draw, "sheets", SHEETS)
        if draw.random() < 0.08:
            txn.truncate_sheet(sheet, draw.randrange(SHEET_BYTES))
        else:
            txn.write_sheet(sheet, draw.randrange(SHEET_BYTES), int(2 ** draw.uniform(6, 18)))

    def clone_sheet(self, txn, draw):
        txn.clone_sheet(self._pick(draw, "sheets", SHEETS), f"{self.root}/clones")

    def _pick(self, draw, kind, count):
        return f"{self.root}/{kind}/{draw.randrange(count)}"
