"""The checks that `--harsh` adds, on records made by hand. Each bad one differs from a good one in one respect."""

from tests.test_checker import Case
from tests.test_users import event, status


class Harsh(Case):
    def test_a_disk_that_is_not_a_nodes_own_stays_as_it_was(self):
        self.check("", event("trespass", node="dn1", where="a disk", changed=[]))
        self.check("durable", event("trespass", node="dn1", where="a disk", changed=["segments/0"]))

    def test_a_store_with_stale_pages_may_fail_but_not_mislead(self):
        self.check("", event("recount", made=5, names=5, error=None))
        self.check("", event("recount", made=5, names=0, error="unavailable"))
        self.check("durable", event("recount", made=5, names=4, error=None))
        self.check("durable", event("recount", made=5, names=0, error="not_found"))

    def test_every_block_is_in_two_racks_again(self):
        self.check("", event("spread", racks={"ab": 3, "ac": 1}))
        self.check("repair", event("spread", racks={"ab": 3, "a": 1}))

    def test_a_snapshot_is_described_the_same_each_time(self):
        before = {"a": dict(links=2)}
        self.check("", event("look_back", before=before, after=before))
        self.check("snapshots", event("look_back", before=before, after={"a": dict(links=1)}))

    def test_a_stale_job_is_not_joined(self):
        self.check("", event("resubmit", how="cat", status=status("published"), again=dict(code=1)))
        self.check("resume", event("resubmit", how="cat", status=status("published"), again=dict(code=0)))

    def test_a_failed_job_takes_no_file_with_it(self):
        self.check("", event("move_in", survived=True))
        self.check("durable", event("move_in", survived=False))

    def test_a_file_is_what_confirmed_writes_made_it(self):
        for broken, read in [("", [3, 7]), ("mounts", [0, 0])]:
            seen = [dict(confirmed=[3, 7], read=read)]
            self.check(broken, event("race", name="write_through", seed=0, folder="/r", seen=seen, errors=[]))
