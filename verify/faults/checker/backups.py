"""Judges what only `--backups` records: the trees that were restored."""

from collections.abc import Iterator

from checker.busy_tree import flaw_of
from checker.history import History


def check_backups(history: History) -> Iterator[tuple[str, str]]:
    for tree in history.events["restored"]:
        if flaw := flaw_of(tree):
            yield "backups", f"the point {tree['point']} {flaw}"
        if tree["upkeep"] != [0, 0]:
            yield "backups", f"after the point {tree['point']}, prune and verify exited with {tree['upkeep']}"
    for event in history.events["backup"]:
        if event["end"] in ("hung", "died"):
            yield "progress", f"a command of the backups hung or died: {event}"
    if history.events["backups_begun"] and len(history.events["restored"]) < 2:
        yield "harness", "fewer than two points were restored"
