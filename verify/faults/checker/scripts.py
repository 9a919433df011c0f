"""Judges what only `--scripts` records: what each script was said to be, what its files then held, and what really ran."""

import collections
import itertools
from collections.abc import Iterator

from checker.history import History
from load.batch_script import TRAPPED
from load.scripts import FILES, FORGOTTEN, UNENDED


def check_scripts(history: History) -> Iterator[tuple[str, str]]:
    events, looks = history.events, collections.defaultdict(list)
    diaries = {diary["path"]: diary["entries"] for diary in events["script_diary"]}
    for look in events["script_look"]:
        looks[look["path"]].append(look)
    for script in events["script"]:
        seen, diary = looks[script["path"]], diaries.get(script["path"])
        found = [*_check_course(seen), *(_check_runs(script, seen, diary) if diary is not None else [])]
        for promise, what in dict.fromkeys(found):
            yield promise, f"{what}: {script}, which ran {diary}, was {seen[-3:]}"
    for number, count in collections.Counter(it["id"] for it in events["script"] if it["code"] == 0).items():
        if count > 1:
            yield "scripts", f"{count} scripts were given the id {number}"
    if events["scripts_begun"] and not any(looks[path][-1]["state"] == "COMPLETED" for path in diaries if looks[path]):
        yield "harness", "no script completed"


def _restart(mark: str) -> int:
    return int(mark.partition("-")[0])


def _check_course(looks: list[dict]) -> Iterator[tuple[str, str]]:
    if any(look["state"] == FORGOTTEN for look in looks):
        yield "scripts", "an acknowledged script was forgotten"
    for before, after in itertools.pairwise(looks):
        if before["state"] not in UNENDED:
            if (before["state"], before["exit"]) != (after["state"], after["exit"]):
                yield "scripts", "an ended script changed its state"
            if before["files"] != after["files"]:
                yield "fenced", "a script's files changed after it showed as ended"
            continue
        if after["restarts"] is not None and after["restarts"] < before["restarts"]:
            yield "scripts", "a requeue was forgotten"
        if _lines_before(before["restarts"], before) != _lines_before(before["restarts"], after):
            yield "fenced", "a run's lines changed after it showed as requeued"


def _lines_before(restart: int, look: dict) -> dict:
    """Of the files that are only appended to. A log may have other lines too."""
    lines = ((name, *it) for name in ["trail", "open", "log"] for it in look["files"][name].items())
    return {(name, mark): count for name, mark, count in lines if mark[:1].isdigit() and _restart(mark) < restart}


def _check_runs(script: dict, looks: list[dict], diary: list[list[str]]) -> Iterator[tuple[str, str]]:
    marks = [mark for mark, what in diary if what == "begun"]
    runs, is_atomic = {_restart(mark): mark for mark in marks}, "--atomic" in script["flags"]
    if len(runs) < len(marks):
        yield "scripts", "a run started twice"
    if len(marks) > 1 and "--no-requeue" in script["flags"] and not is_atomic and script["plan"] != "requeue":
        yield "scripts", "a script with --no-requeue ran again"
    if marks and script["code"] == 1:
        yield "scripts", "a script that was refused ran"
    if not (end := next((look for look in looks if look["state"] not in [*UNENDED, FORGOTTEN]), None)):
        return
    restarts = max(runs, default=0) if end["restarts"] is None else end["restarts"]
    if max(runs, default=0) > restarts:
        yield "scripts", "a script ran again without being requeued"

    mark, files = runs.get(restarts), end["files"]
    code, _, signal = end["exit"].partition(":")
    has_exited = signal == "0" and [mark, f"exit-{code}"] in diary
    reasons = {
        "COMPLETED": has_exited and code == "0",
        "FAILED": has_exited and code == "3",
        "CANCELLED": script["plan"] == "cancel",
        "NODE_FAIL": "--no-requeue" in script["flags"],
    }
    if not reasons.get(end["state"]):
        yield "scripts", f"a script had no reason to end as {end['state']}"
    if is_atomic:
        whole = {"trail": {mark: script["lines"]}, "open": {mark: 1}, "mapped": {mark: 1}}
        if any(files[name] != (lines if end["state"] == "COMPLETED" else {}) for name, lines in whole.items()):
            yield "atomic", "an atomic script did not commit exactly once if it completed, and otherwise never"
    # The code of a run that was lost is 0 too.
    if has_exited and (end["state"] == "COMPLETED" or code in ("3", str(TRAPPED))):
        wrote = {name: 1 for name in (["log"] if is_atomic else FILES) if name != "trail"}
        wrote |= {} if is_atomic or code == str(TRAPPED) else {"trail": script["lines"]}
        if any(files[name].get(mark) != count for name, count in wrote.items()):
            yield "scripts", "a script showed as ended before all that it wrote had committed"
