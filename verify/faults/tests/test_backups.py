"""The checks that `--backups` adds, on records made by hand."""

from checker.busy_tree import sums_of_version
from tests.test_checker import Case
from tests.test_users import event

SUMS = sums_of_version(250)
TREE = dict(point="p", oldest=250, names=["at-250", *SUMS], sums=SUMS, upkeep=[0, 0])


class Backups(Case):
    def test_a_point_is_one_version_that_is_no_older_than_its_command(self) -> None:
        self.check("", event("restored", **TREE))
        flaws: list[dict] = [dict(oldest=251), dict(sums=sums_of_version(249)), dict(names=list(SUMS)), dict(upkeep=[0, 1])]
        for flaw in flaws:
            self.check("backups", event("restored", **TREE | flaw))

    def test_a_command_may_fail_but_must_end(self) -> None:
        for broken, end in [("", "failed"), ("", "killed"), ("progress", "hung"), ("progress", "died")]:
            self.check(broken, event("backup", end=end))
