"""The checks that `--namenodes` adds, on records made by hand."""

from tests.test_checker import Case
from tests.test_users import event


class Succession(Case):
    def test_a_retired_namenode_is_no_member(self) -> None:
        self.check("", event("members", seen=["nn2", "nn4"], listed=["nn2", "nn3", "nn4"]))
        self.check("namenodes", event("members", seen=["nn1", "nn2"], listed=["nn2", "nn3", "nn4"]))

    def test_a_command_may_fail_but_must_end(self) -> None:
        for broken, code in [("", 1), ("", 3), ("namenodes", None), ("namenodes", -6)]:
            self.check(broken, event("node_command", words=["join", "nn4"], code=code, said="", doomed=False))
