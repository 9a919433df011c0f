"""Judges what only `--disks` records: reads of coded and of hot files, and where blocks lay during a maintenance."""

from collections.abc import Iterator

from checker.history import History


def check_coding(history: History) -> Iterator[tuple[str, str]]:
    reads = history.events["coded_read"]
    for read in reads:
        if read["got"] not in (None, read["sent"]):
            yield "bytes", f"a file with a coding policy was read wrongly: {read}"
        elif read["error"] == "not_found":
            yield "durable", f"a file with a coding policy has gone: {read}"
        elif read["error"] and read["must"]:
            yield "coding", f"a read failed, though {read['must']}: {read}"
    if history.events["archive_begun"] and not any(read["coded"] and not read["error"] for read in reads):
        yield "harness", "no coded file was read"


def check_crowds(history: History) -> Iterator[tuple[str, str]]:
    reads = history.events["crowd_read"]
    for read in reads:
        if read["got"] != read["sent"]:
            yield "bytes", f"a reader in a crowd got other bytes: {read}"
        elif read["code"] not in (0, 1):
            yield "progress", f"a reader in a crowd hung or died: {read}"
    if reads and not any(read["code"] == 0 for read in reads):
        yield "harness", f"no reader in a crowd succeeded: {reads[0]}"


def check_maintenance(history: History) -> Iterator[tuple[str, str]]:
    asked = history.events["maintenance"]
    for event in asked:
        bare = [block for block in event["blocks"] if not _has_margin(block, event["hosts"])]
        if event["code"] == 0 and bare:
            yield "maintenance", f"{event['hosts']} may be away, though a block is at {bare[0]}"
        elif event["code"] is None:
            yield "progress", f"a maintenance of {event['hosts']} was neither granted nor refused"
    for event in history.events["maintained"]:
        pairs = zip(sum(event["before"], []), sum(event["after"], []))
        if moved := [pair for pair in pairs if pair[0] != pair[1]]:
            yield "maintenance", f"{len(moved)} blocks were moved or repaired during that of {event['place']}: {moved[0]}"
    if asked and not history.events["maintained"]:
        yield "harness", f"no maintenance was granted: {asked[0]['said']}"


def _has_margin(block: dict, away: list[str]) -> bool:
    numbers = {number for number, host in block["fragments"] if host not in away}
    return len(set(block["copies"]) - set(away)) >= 2 or len(numbers) >= 10
