"""Judges what verify/faults/restores records: a folder's quota, and what restores of the metadata brought back."""

import math
from collections.abc import Iterator

QUOTA_BYTES = 2_000_000


def effect(event: dict | None) -> tuple[float, float]:
    """The earliest time at which a request may have taken effect, and the time by which it surely had."""
    if event is None or event["code"] == 1:
        return math.inf, math.inf
    return event["start"], event["end"] if event["code"] == 0 else math.inf


def check_restores(events: list[dict]) -> Iterator[tuple[str, str]]:
    puts, removals, backups = ({it["name"]: it for it in events if it["kind"] == kind} for kind in ("put", "rm", "backup"))
    for event in events:
        if event.get("bytes", 0) > QUOTA_BYTES:
            yield "quotas", f"the folder held {event['bytes']} bytes"
        if event["kind"] == "restore" and event["code"] != 0:
            yield "restores", f"restoring {event['name']} failed: {event['said'].strip()}"
        if event["kind"] != "survey":
            continue
        backup, sums = backups[event["name"]], event["sums"]
        if event["quota"] != [[event["bytes"], QUOTA_BYTES]]:
            yield "quotas", f"{event['name']} has {event['bytes']} bytes, and its quota says {event['quota']}"
        for name in puts.keys() | sums.keys():
            (maybe_put, surely_put), (maybe_gone, surely_gone) = effect(puts.get(name)), effect(removals.get(name))
            if name not in sums:
                if surely_put < backup["start"] and backup["end"] < maybe_gone:
                    yield "restores", f"{event['name']} lacks {name}"
            elif backup["end"] < maybe_put or surely_gone < backup["start"] or sums[name] != puts[name]["sum"]:
                yield "restores", f"{event['name']} has {name}, which did not exist then with those bytes"
