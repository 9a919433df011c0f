"""The checks that `--disks` adds, on records made by hand."""

from tests.test_checker import Case
from tests.test_users import event


def block(copies: str = "", fragments: str = "") -> dict:
    """Each letter is a machine."""
    return dict(copies=list(copies), fragments=list(enumerate(fragments)))


class Care(Case):
    def test_a_coded_file_is_read_rightly_whenever_it_must_be(self) -> None:
        cases = [("", 1, None, "whole"), ("bytes", 2, None, None), ("durable", None, "not_found", None)]
        for broken, got, error, must in [*cases, ("", None, "unavailable", None), ("coding", None, "unavailable", "whole")]:
            self.check(broken, event("coded_read", sent=1, got=got, error=error, must=must))

    def test_a_reader_in_a_crowd_ends_with_no_wrong_byte(self) -> None:
        for broken, code, got in [("", 0, 1), ("", 1, 1), ("bytes", 0, 2), ("bytes", 1, 2), ("progress", None, 1)]:
            self.check(broken, event("crowd_read", sent=1, got=got, code=code))

    def test_a_maintenance_leaves_two_machines_or_ten_fragments(self) -> None:
        cases = [("", block("axy")), ("maintenance", block("ax")), ("maintenance", block("axx"))]
        cases += [("", block(fragments="abdefghijklm")), ("maintenance", block(fragments="abcdefghijkl"))]
        for broken, it in cases:
            self.check(broken, event("maintenance", hosts=list("abc"), code=0, said="", blocks=[it]))
            self.check("", event("maintenance", hosts=list("abc"), code=1, said="", blocks=[it]))

    def test_a_maintenance_costs_no_repair(self) -> None:
        for broken, after in [("", "axy"), ("maintenance", "xyz")]:
            self.check(broken, event("maintained", place="a", before=[[block("axy")]], after=[[block(after)]]))
