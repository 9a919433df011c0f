"""The checks that `--operations` adds, on records made by hand. Each bad one differs from a good one in one respect."""

from pathlib import Path

from tests.test_checker import Case
from tests.test_users import event

MADE = dict(name="b", size=40, committed=True, error=None, message="")
REFUSED = dict(name="c", size=60, committed=False, error="no_space", message="user quinn may own 100 bytes")
ROUND = dict(bytes_max=100, files_max=9, before=dict(a=10), tries=[MADE, REFUSED], after=dict(a=10, b=40), counted=[50, 3])
LEAVER = dict(user="leaver", served=[], job="failed", at_once=["list"], in_the_end=["list"])


class Operations(Case):
    def test_a_quota_is_exact(self) -> None:
        self.check("", event("quota", **ROUND))
        changes: list[dict] = [
            dict(bytes_max=49),
            dict(files_max=2),
            dict(bytes_max=110),
            dict(counted=[49, 3]),
            dict(tries=[REFUSED]),
            dict(tries=[MADE, REFUSED | dict(error="denied")]),
        ]
        for change in changes:
            self.check("quotas", event("quota", **ROUND | change))
        self.check("", event("usage", found=dict(ada=[1, 1]), counted=dict(ada=[1, 1])))
        self.check("quotas", event("usage", found=dict(ada=[1, 1]), counted=dict(ada=[1, 2])))

    def test_a_revoked_user_does_nothing_more(self) -> None:
        self.check("", event("revocation", **LEAVER))
        self.check("", event("revocation", **LEAVER | dict(job="published", at_once=["out"], in_the_end=["out"])))
        changes: list[dict] = [dict(served=["stat"]), dict(in_the_end=["late"]), dict(job="published", in_the_end=["out"])]
        for change in changes:
            self.check("revoked", event("revocation", **LEAVER | change))
        self.check("", event("revoked_key", user="leaver", code=1))
        self.check("revoked", event("revoked_key", user="leaver", code=0))

    def test_an_upgrade_is_finalized_only_when_every_node_has_it(self) -> None:
        newest = max(int(folder.name) for folder in (Path(__file__).parents[2] / "formats").glob("[0-9]*") if folder.is_dir())
        self.check("", event("finalize", old=["dn1"], code=1, format=1), event("finalize", old=[], code=0, format=newest))
        self.check("upgrade", event("finalize", old=[], code=0, format=newest - 1))
        self.check("upgrade", event("finalize", old=["dn1"], code=1, format=2))
        self.check("upgrade", event("finalize", old=[], code=1, format=1))
