"""The check of validated fields, on records made by hand."""

from tests.test_checker import Case
from tests.test_users import event


class Duels(Case):
    def test_of_two_that_were_told_the_same_only_one_commits(self) -> None:
        for broken, field, told, outer, names in [
            ("", "version", "11", "conflict", "ab"),
            ("", "version", "12", "committed", "ab"),
            ("serializable", "version", "11", "committed", "ab"),
            ("", "links", "22", "unknown", "a"),
            ("serializable", "links", "22", "committed", ""),
            ("serializable", "links", "22", "unknown", ""),
        ]:
            results = {"a": outer, "b": "committed"}
            self.check(broken, event("duel", field=field, told=dict(zip("ab", told)), results=results, names=list(names)))
