"""Judges the scene in which workers are restarted under running tasks."""

from collections.abc import Iterator

from checker.history import History


def check_restarts(history: History) -> Iterator[tuple[str, str]]:
    """Each attempt names itself four times: on stdout and in a file, before the restarts and after them."""
    for event in history.events["restarts"]:
        if event["code"] != 0:
            yield "restarts", f"a sound job was not published: {event['said']}"
            continue
        for task, names in enumerate(event["wrote"]):
            if not any(names == [it] * 4 for it in event["begun"] if it.startswith(f"{task}-")):
                yield "restarts", f"the attempts {event['begun']} were running, but task {task} wrote {names}"
