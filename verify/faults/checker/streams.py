"""Judges what only `--streams` records. A stream must hold what was sent, and its writer must outlast the datanodes' faults."""

import itertools
from collections.abc import Iterator

from checker.history import History
from load.transaction import GIVE_UP_S


def check_streams(history: History) -> Iterator[tuple[str, str]]:
    events = history.events
    streams = {stream["path"]: stream for stream in events["stream"]}
    for read in events["stream_read"]:
        stream = streams[read["path"]]
        if read["got"] not in (None, stream["sent"]):
            yield "bytes", f"a stream was read as {read['got']}: {stream}"
        elif read["got"] is None and stream["code"] == 0:
            yield "durable", f"a stream was confirmed, and is not there: {stream}"
        elif read["got"] is not None and stream["code"] == 1:
            yield "stale", f"a stream failed, and is there: {stream}"

    probes = sorted(probe["at"] for probe in events["probe"])
    rests = [(it["start"], it["at"]) for it in events["fault"] if "idle" in it["kind"]]
    stalls = [gap for gap in itertools.pairwise(probes) if gap[1] - gap[0] >= GIVE_UP_S and not _overlaps(gap, rests)]
    fillings = [(it["start"], it["at"]) for it in events["episode"] if sum("full" in kind for kind in it["kinds"]) > 1]
    for stream in streams.values():
        reasons = stalls + (fillings if "full" in stream["said"] else [])
        if stream["code"] is None or stream["code"] != 0 and not _overlaps((stream["start"], stream["at"]), reasons):
            yield "streams", f"a writer failed though others could write: {stream}"
    if events["streams_begun"] and not any(read["got"] for read in events["stream_read"]):
        yield "harness", "no stream was read"


def _overlaps(span: tuple[float, float], others: list[tuple[float, float]]) -> bool:
    return any(start < span[1] and span[0] < end for start, end in others)
