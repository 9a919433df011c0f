"""Judges what only `--namenodes` records. What a change may do to the data is judged by the other verdicts."""

from collections.abc import Iterator

from checker.history import History


def check_namenodes(history: History) -> Iterator[tuple[str, str]]:
    for event in history.events["members"]:
        if retired := set(event["seen"]) - set(event["listed"]):
            yield "namenodes", f"{sorted(retired)} had been retired, and were members at {event['at']:.1f}"
    for event in history.events["node_command"]:
        if event["code"] not in (0, 1, 3, *[None] * event["doomed"]):
            yield "namenodes", f"`node {' '.join(event['words'])}` hung or died: {event['code']}, {event['said']}"
