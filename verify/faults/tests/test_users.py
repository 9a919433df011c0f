"""The checks of rights and of analysts' jobs, on records made by hand. Each bad one differs from a good one in one respect."""

import zlib

import content
from checker.pipelines import Row, expected_files
from content import SAMPLES
from tests import test_checker
from tests.test_checker import Case

OPEN = dict(top=0o755, sub=0o755, file=0o644)


def event(kind, **fields):
    return dict(event=kind, path="/p", start=0, at=1, **fields)


def status(state, **fields):
    told = dict(state=state, user="bob", output="/p/aligned", error="", wait_code=int(state != "published"))
    return told | fields


class Rights(Case):
    def attempt(self, broken, user, what, error, modes=(), **fields):
        gets_secret = error is None and what in ("read", "snapshot")
        noted = dict(what=what, error=error, modes=OPEN | dict(modes), secret=gets_secret) | fields
        with self.subTest(user=user, **noted):
            self.check(broken, event("rights", owner="bob", user=user, tries=[noted]))

    def test_each_class_of_user_has_its_own_bits(self):
        for user, mode, allowed in [
            ("bob", 0o600, True),
            ("cy", 0o640, True),
            ("cy", 0o604, False),
            ("eve", 0o640, False),
        ]:
            self.attempt("" if allowed else "rights", user, "read", None, dict(file=mode))
            self.attempt("rights" if allowed else "", user, "read", "denied", dict(file=mode))

    def test_an_acl_lets_in_and_keeps_out_within_its_mask(self):
        for user, mode, acl, allowed in [
            ("eve", 0o640, {"g:": 0, "g:guests": 4}, True),
            ("cy", 0o640, {"g:": 0, "g:guests": 4}, False),
            ("eve", 0o620, {"g:": 0, "u:eve": 6}, False),
            ("eve", 0o644, {"g:": 4, "u:eve": 0, "g:guests": 4}, False),
            ("eve", 0o604, {"g:": 4, "u:eve": 0}, True),
        ]:
            self.attempt("" if allowed else "rights", user, "read", None, dict(file=mode), acls=dict(file=acl))
        self.attempt("rights", "eve", "snapshot", None, then=OPEN, acls_then=dict(file={"g:": 4, "u:eve": 0}))

    def test_a_fault_may_stop_anything_but_gives_nothing_away(self):
        self.attempt("", "eve", "read", "unavailable")
        self.attempt("", "eve", "read", "unavailable", dict(top=0o700))
        self.attempt("rights", "eve", "read", "unavailable", dict(top=0o700), secret=True)
        self.attempt("rights", "eve", "read", "not_found")

    def test_a_tree_is_removed_or_copied_only_if_all_of_it_may_be(self):
        self.attempt("", "eve", "remove", None, dict(top=0o777, sub=0o777), survived=False)
        self.attempt("rights", "eve", "remove", None, dict(top=0o777), survived=False)
        self.attempt("rights", "eve", "remove", "denied", dict(top=0o777), survived=False)
        self.attempt("rights", "bob", "remove", None, dict(sub=0o555), survived=False)
        self.attempt("rights", "bob", "remove", None, survived=True)
        self.attempt("rights", "eve", "copy", None, dict(file=0o600))

    def test_a_snapshot_needs_the_rights_of_then_and_of_now(self):
        closed = OPEN | dict(sub=0o700)
        self.attempt("", "eve", "snapshot", None, then=OPEN)
        self.attempt("rights", "eve", "snapshot", None, then=closed)
        self.attempt("rights", "eve", "snapshot", None, closed, then=OPEN)
        self.attempt("rights", "bob", "snapshot", "denied", closed, then=OPEN)

    def test_merged_parents(self):
        for broken, errors, names in [
            ("", [None, None, "conflict"], "01"),
            ("", [None, "unknown", "denied"], "01"),
            ("apart", [None, "conflict", "denied"], "0"),
            ("durable", [None, None, "denied"], "1"),
            ("stale", [None, "expired", "denied"], "01"),
            ("rights", [None, None, None], "012"),
        ]:
            self.check(broken, event("merge", users=["bob", "bob", "eve"], errors=errors, names=list(names)))


class Samples(Case):
    ROWS = [
        Row(f"m{n}.0.7", sample, "good", "000002", "000002", "closed", "0", "2") for n, sample in enumerate(SAMPLES)
    ]
    MENDED = [*ROWS[:3], ROWS[3]._replace(mark="m3.2.7", quality="mended", effects="1")]
    NOTHING_RAN = dict(code=0, said="nothing ran: it is up to date; --again runs it afresh")
    STALE = dict(code=1, said="/p/ref/b has changed; --again makes a new job")

    def job(self, rows=ROWS, **changes):
        files = {path: digest for row in rows for path, digest in expected_files(row).items()}
        good = dict(
            user="bob",
            plan="changing",
            cores=2,
            reduces=False,
            peeks=False,
            versions=[2, 3],
            status=status("published"),
            call=status("published"),
            namesake=status("failed", user="eve"),
            successor=status("failed"),
            meddling=dict(code=1),
            sightings=[None, SAMPLES],
            aligned=files | {f"part-{n:05}": " ".join(row) + "\n" for n, row in enumerate(rows)},
            called={f"part-{n:05}": f"{row.mark} {content.SAMPLE_LINES}\n" for n, row in enumerate(rows)},
            effects={row.mark: row.quality for row in rows},
            joined_stale=self.STALE,
        )
        return event("samples", **good | changes)

    def resumed(self, rows=MENDED, failure=(), **changes):
        failed = dict(
            status=status("failed"),
            call=status("failed"),
            bad="s3",
            effects={row.mark: "good" for row in self.ROWS[:3]},
            attempts=[dict(task=3, outcome="failed")],
            submitted_again=self.STALE,
        )
        good = dict(plan="resumed", failure=failed | dict(failure), spoilt=[], resumes=[], joined=self.NOTHING_RAN)
        return self.job(rows, **good | changes)

    def test_good_jobs_pass(self):
        self.check("", self.job())
        self.check("", self.resumed())
        self.check("", self.resumed(joined=dict(code=1, said="no scheduler answered")))

    def test_what_a_task_saw(self):
        for broken, flaw in [
            ("data", dict(last="000003")),
            ("data", dict(first="000003", last="000003")),
            ("data", dict(effects="1")),
            ("rights", dict(secret="leaked")),
            ("limits", dict(cores="1")),
            ("jobs", dict(sample="s2")),
        ]:
            with self.subTest(flaw):
                self.check(broken, self.job([*self.ROWS[:3], self.ROWS[3]._replace(**flaw)]))
        self.check("data", self.job(versions=[3, 4]))
        self.check("data", self.job(versions=[1, 1]))

    def test_outputs_are_whole_and_of_one_attempt(self):
        for path, digest in [
            ("bam/s1/late", "m1.1.9\n"),
            ("bam/s1/sorted.gz", "not whole"),
            ("bam/s1/raw", 5),
            ("x", ""),
        ]:
            job = self.job()
            job["aligned"][path] = digest
            self.check("outputs", job)
        job = self.job()
        del job["aligned"]["bam/s0/late"]
        self.check("outputs", job)
        self.check("outputs", self.job(sightings=[None, SAMPLES[:2], SAMPLES]))

    def test_other_flaws(self):
        effects = self.job()["effects"]
        for broken, changes in [
            ("jobs", dict(effects=effects | {"m0.1.8": "good"})),
            ("jobs", dict(called={})),
            ("jobs", dict(status=status("failed"))),
            ("resume", dict(plan="resumed")),
            ("resume", dict(successor=status("published", output="/p/old"))),
            ("resume", dict(joined_stale=self.NOTHING_RAN)),
            ("resume", dict(peeks=True, joined=self.NOTHING_RAN)),
            ("rights", dict(namesake=status("failed", user="eve", wait_code=0))),
            ("rights", dict(status=status("published", user="eve"))),
            ("rights", dict(meddling=dict(code=0))),
        ]:
            with self.subTest(changes):
                self.check(broken, self.job(**changes))

    def test_bad_resumptions(self):
        before = self.resumed()["failure"]["effects"]
        self.check("resume", self.resumed(self.ROWS))
        self.check("resume", self.resumed(joined=self.STALE))
        self.check("resume", self.resumed(called={}))
        for flaw in [
            dict(effects={"m0.0.7": "good"}),
            dict(effects={**before, "r0.0.7": ""}),
            dict(effects={"m0.1.1": "good", "m1.0.7": "good", "m2.0.7": "good"}),
            dict(call=status("published")),
            dict(submitted_again=dict(code=0)),
        ]:
            with self.subTest(flaw):
                self.check("resume", self.resumed(failure=flaw))

    def test_a_finished_tasks_input_has_changed(self):
        before = self.resumed()["failure"]["effects"]
        refused = dict(status=status("failed"), sightings=[None], called={}, aligned={}, effects=before)
        self.check("", self.resumed(spoilt=["/p/in/s0"], **refused))
        self.check("resume", self.resumed(spoilt=["/p/in/s0"]))


class Oddities(Case):
    def test_tasks_that_conflict(self):
        found = {f"part-{n}": f"{n}\n" for n in range(content.COUNTERS)}
        good = event("count", status=status("published"), output=found, count=f"{content.COUNTERS}\n")
        good["attempts"] = [dict(rival="own_job")] * 2 * content.COUNTERS + [dict(rival=None)] * 50
        self.check("", good)
        self.check("serializable", good | dict(output=found | {"part-1": "0\n"}))
        self.check("serializable", good | dict(count="7\n"))
        self.check("jobs", good | dict(status=status("failed")))
        self.check("conflicts", good | dict(attempts=[*good["attempts"], dict(rival="own_job")]))

    def test_a_task_that_loses_to_an_outsider(self):
        told = status("failed", error="bob changed /p/count; set `data = true`")
        for broken, ending, lost in [
            ("", told, 20),
            ("", status("published"), 3),
            ("conflicts", told, 19),
            ("conflicts", told, 22),
            ("conflicts", status("published"), 22),
            ("conflicts", status("failed", error="it lost"), 20),
        ]:
            attempts = [dict(rival="outsider")] * lost + [dict(rival="unknown")] * 5
            self.check(broken, event("lose", status=ending, attempts=attempts))

    def test_tasks_that_leave_the_same_file(self):
        self.check("", event("clash", status=status("failed", error="both left shared/same"), output={}))
        self.check("outputs", event("clash", status=status("published"), output={"shared/same": "1\n"}))

    def test_memory(self):
        attempts = [dict(attempt=n, memory_bytes=32 << 20 << n) for n in range(3)]
        for broken, max_attempts, state, winner in [
            ("", 1, "failed", None),
            ("", 1000, "published", 2),
            ("limits", 1, "published", 0),
            ("limits", 1000, "published", 1),
        ]:
            output = {} if winner is None else {"part-00000": f"{(content.HOG_MIB << 20) - 1}\n{winner}\n"}
            self.check(
                broken, event("hog", status=status(state), output=output, max_attempts=max_attempts, attempts=attempts)
            )

    def test_cores(self):
        for broken, attempts in [
            ("", [[0, 4], [0, 2], [0, 2], [1, 3]]),
            ("limits", [[0, 1]] * 9),
            ("limits", [[0, 3]] * 2),
            ("limits", [[1, 1]] * 13),
        ]:
            self.check(broken, event("census", worker="worker1", slots=4, attempts=dict(enumerate(attempts))))
        self.check("jobs", event("crowd", status=status("failed"), output={}))

    def test_a_child_under_run(self):
        whole = zlib.crc32("".join(f"{n}\n" for n in reversed(range(1, content.SAMPLE_LINES + 1))).encode())
        for broken, code, crc in [
            ("", 0, whole),
            ("", 3, None),
            ("outputs", 0, None),
            ("outputs", 0, 1),
            ("outputs", 1, whole),
        ]:
            self.check(broken, event("substitute", code=code, crc=crc))

    def test_a_fickle_job_has_the_effects_of_just_those_attempts_whose_output_it_has(self):
        job = test_checker.Jobs().job(fickle=True)
        job["lines"] = [line.replace("m2.0.7", "m2.0.9") for line in job["lines"]]
        for broken, effects in [("", ["m2.0.9"]), ("jobs", []), ("jobs", ["m1.1.3", "m2.0.9"])]:
            self.check(broken, job | dict(effects=effects))

    def test_the_probe_must_come_back_after_an_interlude(self):
        for broken, resumes_at in [("", 30), ("progress", 32)]:
            probes = [dict(event="probe", at=at) for at in [0, *range(resumes_at, 40)]]
            self.check(broken, *probes, event("interlude") | dict(kind="a cut", start=0, masked=False))

    def test_the_probe_goes_on_through_an_interlude_but_for_its_lulls(self) -> None:
        for broken, masked, lull_s in [("progress", False, 0), ("", False, 20), ("progress", True, 20), ("", True, 39)]:
            probes = [dict(event="probe", at=at) for at in [0, *range(40, 60)]]
            interlude = dict(event="interlude", kind="a cut", start=0, at=50, masked=masked)
            self.check(broken, *probes, interlude, dict(event="lull", start=0, at=lull_s))

    def test_the_first_write_after_an_interlude(self):
        for broken, masked, seconds in [("", False, 20), ("progress", True, 20), ("progress", False, 31)]:
            self.check(broken, event("first_write", client="client1", after="a cut", masked=masked) | dict(at=seconds))
