"""Judges the pairs of transactions of `load/duels.py`."""

from collections.abc import Iterator

from checker.history import History


def check_duels(history: History) -> Iterator[tuple[str, str]]:
    for duel in history.events["duel"]:
        both_committed = set(duel["results"].values()) == {"committed"}
        if both_committed and len(set(duel["told"].values())) == 1:
            yield "serializable", f"two transactions were told the same {duel['field']}, and both changed it: {duel}"
        elif not duel["names"]:
            yield "serializable", f"a file has no name left, though one is removed only if there is another: {duel}"
    if not any("committed" in duel["results"].values() and len(duel["told"]) == 2 for duel in history.events["duel"]):
        yield "harness", "no two transactions contended for a field"
