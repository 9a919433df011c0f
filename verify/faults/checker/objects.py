"""Judges what only `--gateways` records: each key's chain of conditional writes, and what S3 and links gave of it."""

import collections
import functools
import math
import zlib
from collections.abc import Iterator

import content
from checker.history import History
from checker.registers import Register

# What a fault may earn.
EXCUSED_REFUSALS = {"ServiceUnavailable", "SlowDown", "InsufficientStorage", "RequestTimeout"}
# Keys and links end by the coordinator's clock, which is a known issue. So this is excused once a namenode's has jumped.
ENDING = "ExpiredToken"
JUMPS = {"clock jump: coordinator", "clock jump: namenode"}
MAY_COMMIT = {"stored", "unknown"}


def check_objects(history: History) -> Iterator[tuple[str, str]]:
    """A request that has not ended when its key's removal begins is judged only for its bytes."""
    retired = {event["path"]: event["at"] for event in history.events["object_retired"]}
    jumps = (it["start"] for it in history.events["fault"] if JUMPS & {it["kind"], *it.get("victims", [])})
    jumped = min(jumps, default=math.inf)
    by_path = collections.defaultdict(lambda: ([], []))
    for nth, kind in enumerate(["object_write", "object_read"]):
        for event in history.events[kind]:
            if event["hung"]:
                yield "progress", f"a gateway never answered: {event}"
            if event["at"] > jumped and ENDING in event.get("said", event.get("result")):
                event = event | dict(status=503, result="ServiceUnavailable")
            if kind == "object_read" and (flaw := _flaw_of_read(event)):
                yield _promise(event), f"{flaw}: {event}"
            elif event["start" if kind == "object_write" else "at"] < retired.get(event["path"], math.inf):
                by_path[event["path"]][nth].append(event)
    for path, (writes, reads) in by_path.items():
        late = dict(result="late")
        writes = [it | late if it["at"] > retired.get(path, math.inf) else it for it in writes]
        yield from _check_key({write["token"]: write for write in writes}, [read for read in reads if _has_answer(read)])
    if history.events["gateways_begun"]:
        if not any(it["way"] == "put" and it["result"] == "stored" for it in history.events["object_write"]):
            yield "harness", "no PUT succeeded"
        if not any(it.get("made") and it["token"] for it in history.events["object_read"]):
            yield "harness", "nothing was read through a pinned link"


def _promise(read: dict) -> str:
    return "links" if read["way"] == "link" else "objects"


def _has_answer(read: dict) -> bool:
    return not read.get("revoked") and (bool(read["token"]) or read["status"] == 404)


@functools.lru_cache(64)
def _sum_of(token: int, size: int) -> tuple[int, int]:
    data = content.s3_object(token)
    return len(data), zlib.crc32(data[:size])


def _flaw_of_read(read: dict) -> str | None:
    """A download may break off, but what came of it is the start of one object."""
    if read["status"] == 200:
        if read.get("revoked"):
            return "a link was served after its revocation"
        if not read["token"]:
            return "an object has no token" if read["whole"] or read["size"] >= content.HEADER_BYTES else None
        size, crc = _sum_of(read["token"], read["size"])
        return "what was read is not one object" if crc != read["crc"] or read["whole"] and size != read["size"] else None
    is_excused = not read["whole"] or read["status"] == 404 or read["status"] >= 500
    return None if is_excused or read.get("revoked") else "a read was refused for no reason"


def _check_key(writes: dict[int, dict], reads: list[dict]) -> Iterator[tuple[str, str]]:
    seen = {read["token"] for read in reads} - {None}
    for read in reads:
        write = writes.get(read["token"])
        if read["token"] and (not write or write["result"] not in {*MAY_COMMIT, "late"} or write["start"] > read["at"]):
            yield _promise(read), f"a read found what was not, or not yet, written: {read}, after {write}"
    committed = {token: write for token, write in writes.items() if write["result"] == "stored" or token in seen}
    heirs = collections.defaultdict(list)
    for write in writes.values():
        heirs[write["parent"]].append(write)
    for rivals in heirs.values():
        if len(winners := [write for write in rivals if write["token"] in committed]) > 1:
            yield "objects", f"several writes with one condition have won: {winners}"
        for write in rivals:
            has_rival = any(it["result"] in {*MAY_COMMIT, "late"} and it["start"] < write["at"] for it in rivals)
            if write["result"] == "PreconditionFailed" and not has_rival:
                yield "objects", f"a condition that held was said to have failed: {write}"
            elif write["result"] not in {*MAY_COMMIT, *EXCUSED_REFUSALS, "PreconditionFailed", "cut", "aborted", "late"}:
                yield "objects", f"a write was refused for no reason: {write}"
    yield from _check_freshness(writes, reads)


def _check_freshness(writes: dict[int, dict], reads: list[dict]) -> Iterator[tuple[str, str]]:
    """An object's version is its place in the chain. All reads by one pinned link are one read, made as the link was."""
    places: dict[int | None, int] = {None: 0}
    for write in sorted(writes.values(), key=lambda write: write["start"]):
        places[write["token"]] = places.get(write["parent"], 0) + 1
    reads = [read for read in reads if read["token"] in places]
    spans = [read.get("made") or (read["start"], read["at"]) for read in reads]
    acknowledged = [(write["at"], places[token]) for token, write in writes.items() if write["result"] == "stored"]
    register = Register(acknowledged + [(read["at"], places[read["token"]]) for read in reads])
    pinned: dict[str, int | None] = {}
    for read, (start, end) in zip(reads, spans):
        if places[read["token"]] < register.least(start):
            yield _promise(read), f"a read missed a write that had been seen or acknowledged: {read}"
        elif read.get("made") and read["token"] and writes[read["token"]]["start"] > end:
            yield "links", f"a pinned link shows a later write: {read}"
        elif read.get("made") and pinned.setdefault(read["link"], read["token"]) != read["token"]:
            yield "links", f"a pinned link has shown two objects: {read}"
