"""Judges what only `--snapshots` records."""

from collections.abc import Iterator

from checker.busy_tree import flaw_of
from checker.history import History


def check_schedules(history: History) -> Iterator[tuple[str, str]]:
    before: set[tuple[int, str]] = set()
    for event in history.events["scheduled"]:
        listed, when = {(position, name) for name, position in event["positions"].items()}, f"at {event['at']:.1f}"
        if len(listed) > event["keep"] or before and not listed:
            yield "schedules", f"a schedule that keeps {event['keep']} had {len(listed)} snapshots {when}"
        if listed and any(position > min(listed)[0] for position, _ in before - listed):
            yield "schedules", f"{sorted(before - listed)} had gone {when}, though {min(listed)} is older"
        if before and any(position < max(before)[0] for position, _ in listed - before):
            yield "schedules", f"{sorted(listed - before)} had come {when}, after the newer {max(before)}"
        before = listed
    for tree in history.events["scheduled_tree"]:
        if flaw := flaw_of(tree):
            yield "schedules", f"the snapshot {tree['name']} {flaw}"
    if history.events["snapshots_begun"] and len(history.events["scheduled_tree"]) < 2:
        yield "harness", "fewer than two scheduled snapshots were read"


def check_diffs(history: History) -> Iterator[tuple[str, str]]:
    for event in history.events["diff"]:
        if event["wrong"]:
            yield "diff", f"between {event['snapshots']}, these were listed one way and told another: {event['wrong']}"
    if history.events["snapshots_begun"] and not any(event["due"] for event in history.events["diff"]):
        yield "harness", "no two snapshots that differ were compared"
