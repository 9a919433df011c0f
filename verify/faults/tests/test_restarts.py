"""The check of workers' restarts, on records made by hand."""

from tests.test_checker import Case
from tests.test_users import event


class Restarts(Case):
    def test_the_attempt_that_was_running_writes_all_of_the_output(self) -> None:
        for broken, code, wrote in [
            ("", 0, ["0-0"] * 4),
            ("restarts", 0, ["0-1"] * 4),
            ("restarts", 0, ["0-0"] * 3),
            ("restarts", 1, ["0-0"] * 4),
        ]:
            self.check(broken, event("restarts", begun=["0-0"], wrote=[wrote], code=code, said=""))
