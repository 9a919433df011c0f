"""The checks that `--snapshots` adds, on records made by hand."""

from tests.test_backups import TREE
from tests.test_checker import Case
from tests.test_users import event


class Snapshots(Case):
    def test_a_schedule_keeps_its_newest_and_no_more(self) -> None:
        for broken, later in [("", "bc"), ("", "b"), ("schedules", "abc"), ("schedules", "ac"), ("schedules", "")]:
            listings = [event("scheduled", positions={it: ord(it) for it in names}, keep=2) for names in ["ab", later]]
            self.check(broken, *listings)

    def test_a_scheduled_snapshot_is_one_recent_version(self) -> None:
        self.check("", event("scheduled_tree", name="s", **TREE))
        self.check("schedules", event("scheduled_tree", name="s", **TREE | dict(oldest=251)))

    def test_a_diff_agrees_with_the_listings(self) -> None:
        self.check("", event("diff", snapshots=["a", "b"], wrong=[], due=1))
        self.check("diff", event("diff", snapshots=["a", "b"], wrong=[["f", "added", None]], due=1))
