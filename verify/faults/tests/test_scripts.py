"""The checks that `--scripts` adds, on records made by hand."""

from tests.test_checker import Case
from tests.test_users import event

FIRST, SECOND = "0-7", "1-8"


def script(*flags: str, plan: str = "leave", code: int = 0) -> dict:
    return event("script", flags=flags, plan=plan, lines=2, code=code, id="1")


def look(state: str, restarts: int, trail: dict, ended: str | None = None, exit: str = "0:0", **others: dict) -> dict:
    """`ended` is the run whose last writes show."""
    files = dict.fromkeys(["open", "mapped", "log"], {ended: 1} if ended else {}) | {"trail": trail} | others
    return event("script_look", state=state, restarts=restarts, exit=exit, files=files)


def diary(*marks: str, code: int = 0) -> dict:
    return event("script_diary", entries=[[mark, what] for mark in marks for what in ["begun", f"exit-{code}"]])


COMPLETED = look("COMPLETED", 0, {FIRST: 2}, FIRST)


class Scripts(Case):
    def test_an_acknowledged_script_keeps_its_id_and_its_end(self) -> None:
        self.check("", script(), COMPLETED, COMPLETED, diary(FIRST))
        self.check("scripts", script(), look("forgotten", 0, {}))
        self.check("scripts", script(), script() | dict(path="/other"))
        self.check("scripts", script(), COMPLETED, COMPLETED | dict(state="PENDING"))
        self.check("scripts", script(code=1), diary(FIRST))

    def test_it_starts_again_only_if_requeued(self) -> None:
        twice = look("COMPLETED", 1, {FIRST: 1, SECOND: 2}, SECOND)
        self.check("", script(), twice, diary(FIRST, SECOND))
        self.check("scripts", script("--no-requeue"), twice, diary(FIRST, SECOND))
        self.check("scripts", script(), COMPLETED, diary(FIRST, SECOND))
        self.check("scripts", script(), COMPLETED, diary("0-9", FIRST))

    def test_it_ends_for_a_reason_and_after_its_writes(self) -> None:
        self.check("", script(), look("FAILED", 0, {FIRST: 2}, FIRST, "3:0"), diary(FIRST, code=3))
        self.check("scripts", script(), COMPLETED, diary(FIRST, code=3))
        self.check("scripts", script(), look("COMPLETED", 0, {FIRST: 2}, FIRST, mapped={}), diary(FIRST))
        self.check("scripts", script(), look("COMPLETED", 0, {FIRST: 1}, FIRST), diary(FIRST))
        for state, excused in [("NODE_FAIL", script("--no-requeue")), ("CANCELLED", script(plan="cancel"))]:
            self.check("", excused, look(state, 0, {}), diary(FIRST))
            self.check("scripts", script(), look(state, 0, {}), diary(FIRST))

    def test_a_run_that_was_given_up_writes_no_more(self) -> None:
        self.check("", script(), look("PENDING", 1, {FIRST: 1}), look("RUNNING", 1, {FIRST: 1, SECOND: 1}))
        self.check("fenced", script(), look("PENDING", 1, {FIRST: 1}), look("RUNNING", 1, {FIRST: 2}))
        self.check("fenced", script(), look("NODE_FAIL", 0, {FIRST: 1}), look("NODE_FAIL", 0, {FIRST: 2}))

    def test_an_atomic_script_commits_once_or_never(self) -> None:
        atomic = script("--atomic", "--no-requeue")
        self.check("", atomic, look("COMPLETED", 1, {SECOND: 2}, SECOND), diary(FIRST, SECOND))
        self.check("atomic", atomic, look("COMPLETED", 1, {FIRST: 2, SECOND: 2}, SECOND), diary(FIRST, SECOND))
        self.check("atomic", atomic, look("NODE_FAIL", 0, {FIRST: 2}, FIRST), diary(FIRST))
