"""The versions of a table's cells. Each committed patch read the version that it replaced, so they form a chain."""

import collections

import content


def infer_cells(txns, things):
    """Adds each cell's `Versions` to `things`, and yields what no order of versions can explain."""
    reads, patches = collections.defaultdict(list), collections.defaultdict(list)
    for txn in txns.values():
        seen, own = {}, {}
        for op in txn.ops:
            if op["op"] == "patch":
                own.update({(op["path"], number): op["token"] for number in range(op["first"], op["end"])})
            elif op["op"] == "nothing" and op["got"]:
                yield "serializable", f"{txn} read bytes that it had cut off or removed: {op}"
            elif op["op"] == "cells" and op["held"] is None:
                yield "bytes", f"{txn} read bytes that nobody wrote there: {op}"
            elif op["op"] == "cells":
                for number, token in enumerate(op["held"], op["offset"] // content.CELL_BYTES):
                    cell = op["path"], number
                    if cell not in own:
                        seen[cell] = token
                        reads[cell].append((txn, token))
                    elif token != own[cell]:
                        yield "serializable", f"{txn} read {token} in {_name(cell)}, where it had written {own[cell]}"
        for cell in own.keys() & seen.keys() if txn.committed else []:
            patches[cell].append((txn, seen[cell], own[cell]))
    for cell in reads:
        yield from _chain(_name(cell), things[_name(cell)], reads[cell], patches[cell])


def _chain(name, versions, reads, patches):
    successors, committed = {}, {token for _, _, token in patches}
    for txn, replaced, token in patches:
        if successors.setdefault(replaced, (txn, token))[0] is not txn:
            yield "serializable", f"{txn} and {successors[replaced][0]} both replaced {replaced} in {name}"
    numbers, token = {0: 0}, 0
    while token in successors:
        txn, token = successors.pop(token)
        versions.writers.append(txn)
        numbers[token] = len(versions.writers)
    for txn, token in reads:
        if token in numbers:
            versions.reads.append((txn, numbers[token], numbers[token]))
        elif token not in committed:
            yield "stale", f"{txn} read {token} in {name}, which no committed transaction left there"
    if successors:
        yield "serializable", f"{len(successors)} committed patches of {name} do not descend from its first version"


def _name(cell):
    return f"{cell[0]} cell {cell[1]}"
