"""Works out, for each thing that transactions change, the order of its versions and which version each read saw.

The workloads are made so that this needs no search. A list shows the order of its appends. A name is created once.
A parcel's every move names the one before. A sheet's log orders its writes, so each version's bytes can be rebuilt.
Reads of failed transactions count too, since those are also promised one consistent snapshot.
"""

import collections
import itertools
import posixpath
import zlib
from dataclasses import dataclass, field

import content
from checker.cells import infer_cells
from checker.history import Txn
from load.generation import PARCELS


@dataclass
class Versions:
    """Version 0 is how the thing began, and `writers[n]` made version n + 1."""

    writers: list = field(default_factory=list)
    unseen: list = field(default_factory=list)  # Committed writers whose versions nobody read: they come last.
    reads: list = field(default_factory=list)  # (txn, first, last): it saw one of the versions from first to last.


class Inference:
    """`things` maps a name to its `Versions`. `problems` are reads that no order of versions can explain."""

    def __init__(self, history):
        self.things = collections.defaultdict(Versions)
        self.problems = []
        self._txns = history.txns
        self._ops = collections.defaultdict(lambda: collections.defaultdict(list))
        self._orders = {}
        self._gather()
        self._infer_lists()
        self._infer_sheets()
        self._infer_names()
        self._infer_parcels()
        self.problems += infer_cells(self._txns, self.things)

    def _gather(self):
        """Groups operations by kind and path. What a clone holds is what its maker read from the source."""
        clones = {op["path"]: (txn, op["from"]) for txn in self._txns.values() for op in txn.ops if op["op"] == "clone"}
        for txn in self._txns.values():
            appended, created = collections.defaultdict(tuple), ()
            for op in txn.ops:
                kind, path, reader = op["op"], op.get("path", ""), txn
                folder, name = posixpath.split(path)
                if kind in ("read", "range") and folder in clones:
                    reader, path = clones[folder][0], f"{clones[folder][1]}/{name}"
                if kind in ("create", "clone", "stat"):
                    kind, path = "stat" if kind == "stat" else "create", folder
                own = created if kind in ("stat", "list") else appended.get(path, ())
                self._ops[kind][path].append((reader, op, own))
                if kind == "append":
                    appended[path] += (op["token"],)
                elif kind == "create":
                    created += (op["path"],)

    def _report(self, promise, text):
        self.problems.append((promise, text))

    def _infer_lists(self):
        for path in self._ops["append"].keys() | self._ops["read"].keys() | self._ops["size"].keys():
            appends = {op["token"]: txn for txn, op, _ in self._ops["append"].get(path, [])}
            reads = [
                (txn, seen)
                for txn, op, own in self._ops["read"].get(path, [])
                if (seen := self._others_part(txn, op, own)) is not None
            ]
            reads = [(txn, *_split_off_uncommitted(txn, seen, appends)) for txn, seen in reads]
            order = max((seen for _, seen, _ in reads), key=len, default=[])
            if not self._is_explained(path, order, appends):
                continue
            self._orders[path] = order
            versions = self.things[path]
            versions.writers = [appends[token] for token in order]
            versions.unseen = [appends[token] for token in appends.keys() - set(order) if appends[token].committed]
            for txn, seen, tail in reads:
                if seen == order[: len(seen)]:
                    landed = itertools.takewhile(lambda pair: pair[0] == pair[1], zip(tail, order[len(seen) :]))
                    versions.reads.append((txn, len(seen), len(seen) + len(list(landed))))
                elif self._is_explained(path, seen, appends):
                    self._report("durable", f"{path} has two histories: {txn} read {seen}, and another read {order}")
            for txn, op, own in self._ops["size"].get(path, []):
                count, rest = divmod(op["size"] - len(own) * content.ELEMENT_BYTES, content.ELEMENT_BYTES)
                least = count - _uncommitted_on_its_mount(txn, appends.values())
                if rest or count < 0 or least > len(order) + len(versions.unseen):
                    self._report("serializable", f"{txn} saw {path} at {op['size']} bytes, a size that it never had")
                else:
                    versions.reads.append((txn, min(max(least, 0), len(order)), count))

    def _others_part(self, txn, op, own):
        """What a read of a list saw, less the reader's own appends."""
        tokens = op["tokens"]
        if tokens is None:
            return self._report("bytes", f"{txn} read bytes that nobody wrote from {op['path']}: {op['garbage'][:200]}")
        if own and tuple(tokens[-len(own) :]) != own:
            return self._report(
                "serializable", f"{txn} did not see its own appends {own} at the end of {op['path']}: {tokens}"
            )
        return tokens[: len(tokens) - len(own)]

    def _is_explained(self, path, tokens, appends):
        before = len(self.problems)
        if len(set(tokens)) < len(tokens):
            self._report("serializable", f"an append took effect twice in {path}: {tokens}")
        for token in tokens:
            if token not in appends:
                self._report("bytes", f"{path} holds {token}, which nobody appended to it")
            elif appends[token].committed is False:
                self._report("stale", f"{path} shows {token} from {appends[token]}, which did not commit")
        return len(self.problems) == before

    def _infer_sheets(self):
        for path, reads in self._ops["range"].items():
            log = f"{posixpath.dirname(path)}/log"
            if log not in self._orders:
                continue
            changes = {op["token"]: op for kind in ("write", "truncate") for _, op, _ in self._ops[kind].get(path, [])}
            matches = [[] for _ in reads]
            for version, data in enumerate(_replay(changes[token] for token in self._orders[log])):
                for (_, op, _), found in zip(reads, matches):
                    start, end = min(op["offset"], len(data)), min(op["offset"] + op["length"], len(data))
                    if end - start == op["got"] and zlib.crc32(data[start:end]) == op["crc"]:
                        found.append(version)
            versions = self.things[log]
            for (txn, op, _), found in zip(reads, matches):
                if found:
                    versions.reads.append((txn, found[0], found[-1]))
                elif not versions.unseen or txn.purpose == "audit":
                    self._report("bytes", f"{txn} read bytes that {path} never held: {op}")

    def _infer_names(self):
        for folder in self._ops["create"].keys() | self._ops["stat"].keys() | self._ops["list"].keys():
            creators, tried, doubtful = {}, set(), set()
            for txn, op, _ in self._ops["create"].get(folder, []):
                tried.add(op["path"])
                if txn.purpose == "mount" and txn.committed is None:
                    doubtful.add(op["path"])
                if txn.committed and creators.setdefault(op["path"], txn) is not txn:
                    self._report("serializable", f"{txn} and {creators[op['path']]} both created {op['path']}")
            sightings = [(txn, op["path"], op["exists"], own) for txn, op, own in self._ops["stat"].get(folder, [])]
            for txn, op, own in self._ops["list"].get(folder, []):
                listed = {f"{folder}/{name}" for name in op["names"]}
                sightings += [
                    (txn, path, path in listed, own) for path in listed.union(creators, (p for p in own if p in tried))
                ]
            for path, txn in creators.items():
                self.things[path].writers = [txn]
            for txn, path, exists, own in sightings:
                if path in own and not exists:
                    self._report("serializable", f"{txn} did not see {path}, which it had created")
                elif path not in own and path in creators:
                    self.things[path].reads.append((txn, int(exists), int(exists)))
                elif path not in own and exists and path not in doubtful:
                    self._report("stale", f"{txn} saw {path}, which no committed transaction created")

    def _infer_parcels(self):
        for shelves in self._ops["move"].keys() | self._ops["locate"].keys():
            moves, places = {}, {}
            for txn, op, _ in self._ops["move"].get(shelves, []):
                if txn.committed and moves.setdefault(op["from"], (txn, op["to"]))[0] is not txn:
                    self._report("serializable", f"{txn} and {moves[op['from']][0]} both moved {shelves}/{op['from']}")
            for parcel in range(PARCELS):
                versions, place = self.things[f"{shelves} parcel {parcel}"], f"a/{parcel}.0"
                places[place] = parcel, versions, 0
                while place in moves:
                    txn, place = moves.pop(place)
                    versions.writers.append(txn)
                    places[place] = parcel, versions, len(versions.writers)
            for place, (txn, _) in moves.items():
                self._report("stale", f"{txn} moved {shelves}/{place}, where no committed transaction had put it")
            for txn, op, _ in self._ops["locate"].get(shelves, []):
                if not places.keys() >= set(op["found"]):
                    self._report(
                        "stale", f"{txn} found {op['found']} in {shelves}, where committed moves did not put them all"
                    )
                elif sorted(places[place][0] for place in op["found"]) != list(range(PARCELS)):
                    self._report("serializable", f"{txn} did not find each parcel once in {shelves}: {op['found']}")
                else:
                    for _, versions, version in map(places.get, op["found"]):
                        versions.reads.append((txn, version, version))


def _uncommitted_on_its_mount(txn, writers):
    """A size on an everyday mount may count what other programs on that mount have written but not yet closed."""
    if txn.purpose != "mount":
        return 0
    return sum(writer.client == txn.client and writer.start < txn.end and txn.start < writer.end for writer in writers)


def _split_off_uncommitted(txn: Txn, tokens: list[int], appends: dict[int, Txn]) -> tuple[list[int], list[int]]:
    """A read on an everyday mount may end with such appends, once each. They may yet land later in the file, or be lost."""
    end = len(tokens)
    while end and (token := tokens[end - 1]) in appends and _uncommitted_on_its_mount(txn, [appends[token]]):
        if tokens.count(token) > 1:
            break
        end -= 1
    return tokens[:end], tokens[end:]


def _replay(changes):
    """Yields each version of a sheet's bytes, starting with the empty one."""
    data = bytearray()
    yield data
    for op in changes:
        reach = op["size"] if op["op"] == "truncate" else op["offset"]
        data.extend(bytes(max(0, reach - len(data))))
        if op["op"] == "truncate":
            del data[reach:]
        else:
            data[reach : reach + op["length"]] = content.noise(op["token"], op["length"])
        yield data
