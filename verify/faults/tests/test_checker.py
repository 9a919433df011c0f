"""The checker, on histories made by hand. Each bad one differs from a good one in a single respect."""

import errno
import unittest
import zlib

import content
from checker.history import History
from checker.jobs import expected_lines, expected_of_chores
from checker.report import violations


def txn(number, *ops, start=0, end=10, result="committed", purpose="quick", client="client1"):
    """By default, all transactions overlap."""
    return dict(
        event="txn",
        number=number,
        txid=f"1-{number}",
        client=client,
        purpose=purpose,
        start=start,
        at=end,
        result=result,
        ops=list(ops),
    )


def later(number, *ops):
    return txn(number, *ops, start=number * 100, end=number * 100 + 1, purpose="audit")


def append(path, token):
    return dict(op="append", path=path, token=token)


def read(path, *tokens):
    return dict(op="read", path=path, tokens=list(tokens))


def create(path):
    return dict(op="create", path=path)


def listing(path, *names):
    return dict(op="list", path=path, names=list(names))


def move(source, to):
    return {"op": "move", "path": "/s", "from": source, "to": to}


def locate(*first_parcel):
    return dict(op="locate", path="/s", found=[*first_parcel, "a/1.0", "a/2.0", "a/3.0"])


def write(token, offset, length):
    return append("/f/log", token), dict(op="write", path="/f/data", token=token, offset=offset, length=length)


def bytes_read(data, offset=0, length=1000, sheet="/f"):
    return dict(op="range", path=f"{sheet}/data", offset=offset, length=length, got=len(data), crc=zlib.crc32(data))


def outcome(number, state, at, error=None):
    return dict(event="outcome", txid=f"1-{number}", state=state, error=error, start=at, at=at + 1)


class Case(unittest.TestCase):
    def check(self, broken, *events):
        found = violations(History(events))
        found.pop("harness")
        self.assertEqual(set(found), set(broken.split()), found)


class Lists(Case):
    def test_a_serial_history_passes(self):
        self.check(
            "",
            txn(1, append("/x", 100)),
            txn(2, read("/x", 100), append("/x", 200), read("/x", 100, 200)),
            later(3, read("/x", 100, 200)),
        )

    def test_an_overlapping_reader_may_miss_a_commit(self):
        self.check("", txn(1, append("/x", 100)), txn(2, read("/x")), later(3, read("/x", 100)))

    def test_lost_commit(self):
        self.check("durable serializable", txn(1, append("/x", 100)), later(2, read("/x")))

    def test_stale_read(self):
        self.check("fresh serializable", txn(1, append("/x", 100)), later(2, read("/x")), later(3, read("/x", 100)))

    def test_stale_size(self):
        self.check(
            "fresh serializable",
            txn(1, append("/x", 100)),
            later(2, dict(op="size", path="/x", size=0)),
            later(3, read("/x", 100)),
        )

    def test_split_history(self):
        self.check(
            "durable",
            txn(1, append("/x", 100)),
            txn(2, append("/x", 200)),
            txn(3, read("/x", 100)),
            txn(4, read("/x", 200)),
        )

    def test_write_skew(self):
        self.check("serializable", txn(1, read("/x"), append("/y", 100)), txn(2, read("/y"), append("/x", 200)))

    def test_half_a_transaction_seen_by_one_that_then_fails(self):
        self.check(
            "serializable",
            txn(1, append("/x", 100), append("/y", 101)),
            txn(2, read("/x", 100), read("/y"), result="expired"),
        )

    def test_writes_in_different_orders(self):
        writers = txn(1, append("/x", 100), append("/y", 101)), txn(2, append("/x", 200), append("/y", 201))
        self.check("serializable", *writers, later(3, read("/x", 100, 200), read("/y", 201, 101)))

    def test_writes_against_real_time(self):
        self.check(
            "serializable", later(1, append("/x", 100)), later(2, append("/x", 200)), later(3, read("/x", 200, 100))
        )

    def test_append_applied_twice(self):
        self.check("serializable", txn(1, append("/x", 100)), later(2, read("/x", 100, 100)))

    def test_own_append_missing(self):
        self.check("serializable", txn(1, append("/x", 100), read("/x")))

    def test_aborted_write_shows(self):
        self.check("stale", txn(1, append("/x", 100), result="expired"), later(2, read("/x", 100)))

    def test_garbage(self):
        self.assertIsNone(content.parse_elements(content.element(100)[:-2] + b"!\n"))
        self.check("bytes", txn(1, dict(op="read", path="/x", tokens=None, garbage="00")))

    def test_appender_loses_a_conflict(self) -> None:
        for broken, sent in [("apart", ["append", "commit"]), ("", ["append", "commit", "rename"])]:
            self.check(broken, txn(1, append("/x", 100), result="conflict") | dict(sent=sent))
        for start in [5, 11]:
            loser = txn(2, append("/lists/0", 200), start=start, end=12, result="conflict") | dict(sent=["append"])
            self.check("apart", txn(1, append("/lists/0", 100)), loser)

    def test_reader_loses_a_conflict(self):
        self.check("serializable", txn(1, read("/x"), result="conflict"))


class Names(Case):
    def test_one_creator_passes(self):
        self.check(
            "",
            txn(1, create("/d/a"), listing("/d", "a")),
            txn(2, create("/d/a"), result="conflict"),
            later(3, listing("/d", "a")),
        )

    def test_two_creators(self):
        self.check("serializable", txn(1, create("/d/a")), txn(2, create("/d/a")))

    def test_phantom(self):
        self.check("serializable", txn(1, listing("/d"), create("/d/a")), txn(2, listing("/d"), create("/d/b")))

    def test_aborted_name_shows(self):
        self.check("stale", txn(1, create("/d/a"), result="conflict"), later(2, listing("/d", "a")))

    def test_moves_pass(self):
        self.check(
            "", txn(1, move("a/0.0", "b/0.100")), txn(2, move("b/0.100", "a/0.200")), later(3, locate("a/0.200"))
        )

    def test_moved_twice_from_one_place(self):
        self.check("serializable", txn(1, move("a/0.0", "b/0.100")), txn(2, move("a/0.0", "b/0.200")))

    def test_parcel_in_both_places_or_neither(self):
        self.check("serializable", txn(1, move("a/0.0", "b/0.100")), txn(2, locate("a/0.0", "b/0.100")))
        self.check("serializable", txn(1, move("a/0.0", "b/0.100")), txn(2, locate()))

    def test_move_undone(self):
        self.check("durable serializable", txn(1, move("a/0.0", "b/0.100")), later(2, locate("a/0.0")))


class Sheets(Case):
    FIRST = bytes(2) + content.noise(100, 8)
    SECOND = content.noise(200, 4) + FIRST[4:]

    def writers(self):
        return txn(1, *write(100, 2, 8)), txn(2, *write(200, 0, 4))

    def test_overlapping_writes_pass(self):
        self.check(
            "",
            *self.writers(),
            txn(3, bytes_read(self.FIRST)),
            later(4, read("/f/log", 100, 200), bytes_read(self.SECOND)),
        )

    def test_bytes_never_written(self):
        self.check("bytes", *self.writers(), later(3, read("/f/log", 100, 200), bytes_read(bytes(10))))

    def test_write_undone(self):
        self.check("fresh serializable", *self.writers(), later(3, read("/f/log", 100, 200), bytes_read(self.FIRST)))

    def test_clone_holds_what_its_maker_saw(self):
        for broken, data in [("", self.FIRST), ("serializable", self.SECOND)]:
            cloner = txn(3, {"op": "clone", "from": "/f", "path": "/c/300"})
            audit = later(4, read("/f/log", 100, 200), read("/c/300/log", 100), bytes_read(data, sheet="/c/300"))
            self.check(broken, *self.writers(), cloner, audit)


class Tables(Case):
    @staticmethod
    def cells(first, *held):
        return dict(op="cells", path="/t", offset=first * content.CELL_BYTES + 16, held=list(held))

    @staticmethod
    def patch(cell, token):
        return dict(op="patch", path="/t", first=cell, end=cell + 1, token=token)

    def test_a_chain_of_patches_passes(self):
        first = txn(1, self.cells(0, 0, 0), self.patch(1, 100), self.cells(0, 0, 100))
        self.check("", first, txn(2, self.cells(1, 100), self.patch(1, 200)), later(3, self.cells(0, 0, 200)))

    def test_lost_update(self):
        self.check("serializable", *(txn(n, self.cells(0, 0), self.patch(0, n * 100)) for n in (1, 2)))

    def test_write_skew(self):
        self.check("serializable", *(txn(n, self.cells(1, 0, 0), self.patch(n, n * 100)) for n in (1, 2)))

    def test_own_patch_missing(self):
        self.check("serializable", txn(1, self.cells(0, 0), self.patch(0, 100), self.cells(0, 0)))

    def test_own_truncation_missing(self):
        for broken, got in [("", 0), ("serializable", content.CELL_BYTES)]:
            self.check(broken, txn(1, dict(op="nothing", path="/t", got=got)))

    def test_patch_undone(self):
        self.check("durable serializable", txn(1, self.cells(0, 0), self.patch(0, 100)), later(2, self.cells(0, 0)))

    def test_a_losing_attempt_shows(self):
        self.check("stale", later(2, self.cells(0, 100)))

    def test_torn_or_short_cell(self):
        data, length = content.cell(200, 100)[16:] + content.cell(201, 0)[:32], content.CELL_BYTES + 16
        offset = 200 * content.CELL_BYTES + 16
        self.assertEqual(content.parse_cells(data, offset, length), [100, 0])
        self.assertIsNone(content.parse_cells(content.element(200) + data[16:], offset, length))
        self.assertIsNone(content.parse_cells(data[:-16], offset, length))
        self.check("bytes", txn(1, {**self.cells(0), "held": None}))

    def test_needless_conflict(self):
        self.check("apart", txn(1, self.cells(0, 0), self.patch(0, 100), purpose="apart", result="conflict"))


class Outcomes(Case):
    def doubtful(self):
        return txn(1, append("/x", 100), result="unknown")

    def test_doubt_resolved_passes(self):
        self.check("", self.doubtful(), outcome(1, "open", 20), outcome(1, "committed", 30), later(2, read("/x", 100)))

    def test_never_resolved(self):
        self.check("outcome", self.doubtful(), outcome(1, "open", 20))

    def test_changes_its_mind(self):
        self.check("outcome", self.doubtful(), outcome(1, "aborted", 20), outcome(1, "committed", 30))
        self.check("outcome", self.doubtful(), outcome(1, "aborted", 20), outcome(1, "open", 30))

    def test_committed_is_an_acknowledgment(self):
        self.check("durable serializable", self.doubtful(), outcome(1, "committed", 20), later(2, read("/x")))

    def test_forgotten(self):
        self.check("outcome", txn(1, append("/x", 100)), outcome(1, None, 20, error="unknown"))

    def test_sleeper_commits_after_its_end(self):
        self.check("stale", txn(1, append("/x", 100), end=40), outcome(1, "aborted", 30))

    def test_a_commit_that_only_read_may_be_forgotten_but_not_denied(self):
        self.check("", txn(1, read("/x")), outcome(1, "committed", 20), outcome(1, None, 30, error="unknown"))
        self.check("outcome", txn(1, read("/x")), outcome(1, "aborted", 20))
        self.check("outcome", txn(1, read("/x")), outcome(1, "open", 20))


class Mounts(Case):
    def call(self, number, *ops, **fields):
        return {**txn(number, *ops, purpose="mount", client="mount1", **fields), "txid": None}

    def race(self, name, seen=None, errors=()):
        return dict(
            event="race",
            name=name,
            seed=1,
            mounts=["/m1", "/m2"],
            folder="/r",
            start=0,
            at=1,
            seen=[seen] if seen else [],
            errors=errors,
        )

    def test_a_size_may_count_its_own_mounts_open_append_but_must_count_commits(self):
        commits = txn(1, append("/x", 100)), txn(2, append("/x", 200))
        held, audit = self.call(3, append("/x", 300), end=30), later(5, read("/x", 100, 200, 300))
        for broken, size in [("", 32), ("", 48), ("fresh serializable", 16)]:
            measured = self.call(4, dict(op="size", path="/x", size=size), start=20, end=21)
            after = txn(6, read("/x", 100, 200), start=22, end=23)
            self.check(broken, *commits, held, measured, after, audit)

    def test_a_read_may_end_with_its_own_mounts_open_append_but_must_show_commits(self) -> None:
        commits = txn(1, append("/x", 100)), txn(2, append("/x", 200), start=22, end=23)
        audit = later(5, read("/x", 100, 200, 300))
        for broken, held, tokens in [
            ("", self.call(3, append("/x", 300), end=30), [100, 300]),
            ("fresh serializable", self.call(3, append("/x", 300), end=30), [300]),
            ("durable", txn(3, append("/x", 300), end=30), [100, 300]),
            ("serializable", self.call(3, append("/x", 300), end=30), [100, 300, 300]),
        ]:
            self.check(broken, *commits, held, self.call(4, read("/x", *tokens), start=20, end=21), audit)

    def test_a_lock_has_one_holder_who_sees_what_the_last_one_saved(self) -> None:
        first = dict(asked=0, got=1, left=3, ended=4, found=0, saved=True)
        second = dict(asked=0, got=5, left=6, ended=7, found=1, saved=True)
        expired = dict(left=30, ended=31, saved=False)
        cases: list[tuple[str, dict, dict, int | None]] = [
            ("", {}, {}, 2),
            ("mounts", {}, {}, 1),
            ("mounts", {}, dict(found=0), 2),
            ("mounts", {}, dict(got=2), 2),
            ("mounts", dict(saved=False), dict(got=2, found=0), None),
            ("", expired, dict(got=22, left=23, found=0), None),
            ("mounts", expired | dict(saved=True), dict(got=22, left=23), None),
        ]
        for broken, one, other, total in cases:
            self.check(broken, self.race("hold_lock", dict(lock="", turns=[first | one, second | other], total=total)))

    def test_a_lock_moves_its_holder_to_the_newest_version_and_nobody_else(self) -> None:
        old, new = content.edition(1, 0), content.edition(1, 1)
        for broken, number, data in [("", 0, old), ("", 1, new), ("mounts", 1, old), ("mounts", 0, old[:100] + new[100:-1])]:
            seen = dict(who="", number=number, size=len(data), crc=zlib.crc32(data))
            self.check(broken, self.race("lock_beside_reader", seen))

    def test_a_log_that_is_renamed_has_each_line_once_and_whole(self) -> None:
        for broken, found, torn in [("", [0, 1], 0), ("mounts", [0, 1], 1), ("mounts", [0], 0), ("mounts", [0, 1, 1], 0)]:
            self.check(broken, self.race("rotate", dict(written=[2, 0], found=[found, []], torn=torn)))

    def test_a_change_that_failed_may_have_committed(self):
        failure = dict(op="create", error="gone")
        self.check("", self.call(1, create("/d/a"), failure, result="unknown"), later(2, listing("/d", "a")))
        self.check("", self.call(1, move("a/0.0", "b/0.100"), failure, result="unknown"), later(2, locate("b/0.100")))

    def test_only_a_long_wait_or_the_mounts_own_death_excuses_an_error(self):
        killed = dict(event="mount_killed", mount="/m1", at=1)
        paused = dict(event="mount_paused", mount="/m1", start=-27, at=3)
        for broken, fault, code, end in [
            ("waits", dict(event="fault", kind="kill: coordinator", start=1, at=2), errno.EIO, 5),
            ("waits", dict(event="fault", kind="partition", start=1, at=2), errno.EIO, 28),
            ("", dict(event="fault", kind="partition", start=1, at=2), errno.EIO, 32),
            ("", killed, errno.ENOTCONN, 5),
            ("waits", killed, errno.EIO, 5),
            ("waits", {**killed, "mount": "/its-predecessor"}, errno.ENOTCONN, 5),
            ("waits", {**killed, "at": 6}, errno.ENOTCONN, 5),
            ("", paused, errno.EIO, 5),
            ("waits", {**paused, "mount": "/another"}, errno.EIO, 5),
            ("waits", {**paused, "start": -1}, errno.EIO, 5),
            ("waits", {**paused, "at": 1}, errno.EIO, 5),
        ]:
            with self.subTest(fault=fault, code=code):
                failure = dict(op="read", error="io", errno=code, mount="/m1")
                self.check(broken, fault, self.call(1, failure, start=2, end=end, result="abandoned"))
                self.check(broken, fault, self.race("grow", errors=[dict(errno=code, start=2, at=end)]))

    def test_an_unreadable_snapshot(self):
        self.check("snapshots", txn(1, dict(op="read", error="unreadable"), purpose="snapshot", result="abandoned"))

    def test_races(self):
        whole, edition = "".join(content.PARTS), content.edition(1, 2)
        cases: dict = {
            "grow": (
                dict(least=5, most=9, size=7, crc=zlib.crc32(content.grown(1)[:7])),
                [dict(least=8), dict(most=6), dict(crc=zlib.crc32(bytes(7)))],
            ),
            "replace": (dict(least=2, size=len(edition), crc=zlib.crc32(edition)), [dict(least=3), dict(crc=0)]),
            "remove": (
                dict(rival="link", removed=True, taken=True, saved=True, own=whole, kept=whole),
                [
                    dict(rival="rename"),
                    dict(kept=content.PARTS[0]),
                    dict(own=""),
                    dict(saved=False, kept=""),
                    dict(saved=False, kept=content.PARTS[0]),
                    dict(saved=False, taken=False),
                ],
            ),
            "paint": (dict(painted=7, read=7), [dict(read=8)]),
            "count": (dict(lock="_flock", least=3, most=4, found=3), [dict(found=2), dict(found=5)]),
            "usurp": (dict(saved=False, kept=content.USURPER), [dict(saved=True), dict(kept=whole)]),
            "claim": (dict(won=[True, False], listed=[True, True]), [dict(won=[True, True]), dict(listed=[False])]),
        }
        for name, (good, flaws) in cases.items():
            self.check("", self.race(name, good))
            for flaw in flaws:
                with self.subTest(name=name, flaw=flaw):
                    self.check("mounts", self.race(name, {**good, **flaw}))


class Jobs(Case):
    PARTS = ["part-00000", "part-00001", "part-00002"]
    EFFECTS = [f"m{n}.0.7" for n in range(6)] + [f"r{n}.0.7" for n in range(3)]
    LINES = expected_lines(1, EFFECTS)

    def job(self, **changes):
        good = dict(
            plan="finish",
            state="published",
            wait_code=0,
            cancel_code=None,
            stages_with_effects="mr",
            sightings=[None, self.PARTS],
        )
        return dict(
            event="job", number=1, start=0, at=1, **{**good, "effects": self.EFFECTS, "lines": self.LINES, **changes}
        )

    def test_a_good_job_passes(self):
        self.check("", self.job())
        self.check("", self.job(stages_with_effects="", effects=[]))

    def test_jobs_that_patch(self):
        seen, kept = expected_of_chores(7)
        good = dict(event="patch_job", at=1, state="published", winners=4, chores=dict(number=7, seen=seen), kept=kept)
        self.check("", good)
        for flaw in [dict(winners=5), dict(kept={**kept, "half": 1}), dict(chores=dict(number=8, seen=seen))]:
            self.check("jobs", {**good, **flaw})  # type: ignore[dict-item]

    def test_bad_jobs(self):
        for changes in [
            dict(sightings=[None, self.PARTS[:1], self.PARTS]),
            dict(sightings=[self.PARTS, None, self.PARTS]),
            dict(lines=self.LINES[1:]),
            dict(lines=self.LINES + self.LINES[:1]),
            dict(effects=[*self.EFFECTS, "m0.1.8"], lines=[*self.LINES, "1 m0.1.8"]),
            dict(effects=["m0.1.8", *self.EFFECTS[1:]]),
            dict(
                stages_with_effects="", effects=[], lines=[line.replace("m0.0.7#3", "m0.0.8#3") for line in self.LINES]
            ),
            dict(plan="cancel", cancel_code=0),
            dict(plan="cancel", cancel_code=0, state="cancelled", wait_code=1),
            dict(state="failed", wait_code=1, sightings=[None]),
        ]:
            with self.subTest(changes):
                self.check("jobs", self.job(**changes))


class Health(Case):
    FSCK = dict(replicas_agree=True, missing_blocks=0, corrupt_copies=0, under_replicated_blocks=0, datanodes_unread=[])

    def test_stalls(self):
        for broken, masked, resumes_at in [
            ("", True, 2),
            ("progress", True, 3),
            ("", False, 31),
            ("progress", True, 31),
            ("progress", False, 70),
        ]:
            probes = [dict(event="probe", at=at) for at in [0, *range(resumes_at, 80)]]
            self.check(broken, *probes, dict(event="episode", start=1, at=30, kinds=["pause"], masked=masked))

    def test_fsck(self):
        for broken, flaw in [
            ("", {}),
            ("replicas", dict(replicas_agree=False)),
            ("durable", dict(missing_blocks=1)),
            ("repair", dict(corrupt_copies=1)),
        ]:
            self.check(broken, dict(event="fsck", at=1, last=True, report={**self.FSCK, **flaw}))  # type: ignore[dict-item]

    def test_a_flood(self):
        for broken, missing in [("", 0), ("durable", 1)]:
            self.check(broken, dict(event="flood", at=1, path="/f", acknowledged=9, missing=missing))

    def test_orphans(self):
        self.check("reclaim", dict(event="disks", at=1, used_bytes={"dn1": 0, "dn2": 3 << 20}))
        self.check("reclaim", dict(event="texts", at=1, kept=["000000000000"]))

    def test_deaths(self):
        for broken, excuse, log in [
            ("alive", None, "fsync failed"),
            ("", "full disk", "fsync failed"),
            ("alive", "full disk", "panicked"),
        ]:
            self.check(broken, dict(event="death", at=1, node="nn1", code=1, excuse=excuse, log=log))

    def test_no_damage_excuses_a_crash(self) -> None:
        for broken, code in [("", 1), ("alive", -6), ("alive", -9), ("alive", 101), ("alive", 0)]:
            self.check(broken, dict(event="death", at=1, node="nn1", code=code, excuse="corrupt bytes", log=""))

    def test_a_client_gives_up_only_after_its_timeout(self) -> None:
        for broken, waited_s in [("", 30), ("waits", 20)]:
            self.check(broken, txn(1, end=100, result="unavailable") | dict(unavailable=dict(waited_s=waited_s)))

    def test_an_empty_record_fails(self):
        self.assertIn("harness", violations(History([])))
