"""The checks that `--fast-paths` adds, on records made by hand. Each bad one differs from a good one in one respect."""

import errno
import zlib

import content
from checker.fast_paths import apply_edits
from load.watcher import Sightings
from tests.test_checker import Case
from tests.test_users import event


def commit(version: int, start: float, at: float, ok: bool = True, way: str = "rewrite") -> dict:
    return dict(event="quiet_commit", path="/q", start=start, at=at, way=way, new=dict(bytes=version), ok=ok)


def look(kind: str, version: int | None, first_end: float, last_start: float) -> dict:
    run = dict(path="/q", kind="bytes", version=version, first_end=first_end, last_start=last_start, looks=1)
    return dict(event=kind, at=99, client="c", mounts=["m"], seen=[run], errors=[], failure=None)


class QuietTrees(Case):
    KINDS = [("watch", "leases"), ("query", "queries")]

    def test_a_look_misses_no_commit_that_was_acknowledged_before_it(self) -> None:
        for kind, promise in self.KINDS:
            self.check("", commit(1, 10, 20), look(kind, 0, 1, 19))
            self.check(promise, commit(1, 10, 20), look(kind, 0, 1, 21))
            self.check("", commit(1, 10, 20, ok=False), look(kind, 0, 1, 21))

    def test_nor_one_that_anybody_had_seen(self) -> None:
        for kind, promise in self.KINDS:
            self.check("", commit(1, 10, 20), look("watch", 1, 12, 12), look(kind, 0, 1, 11))
            self.check(promise, commit(1, 10, 20), look("watch", 1, 12, 12), look(kind, 0, 1, 13))

    def test_it_finds_one_whole_version_that_has_been_sent(self) -> None:
        for kind, promise in self.KINDS:
            self.check(promise, commit(1, 10, 20), look(kind, 1, 9, 9))
            self.check(promise, look(kind, None, 1, 1))

    def test_only_a_listing_may_find_its_folder_gone_and_only_during_a_swap(self) -> None:
        error: dict = dict(errno=errno.ESTALE, path="/q", op="list", start=11, at=12)
        changes: list[tuple[str, dict]] = [("", {}), ("waits", dict(op="stat")), ("waits", dict(start=21, at=22))]
        for broken, change in changes:
            self.check(broken, commit(1, 10, 20, way="swap"), look("watch", 0, 1, 1) | dict(errors=[error | change]))
        self.check("queries", look("query", 0, 1, 1) | dict(failure=dict(error="not_found")))

    def test_the_watcher_keeps_a_step_back_and_knows_torn_answers(self) -> None:
        sightings, new = Sightings(), content.edition(0, 2)
        for op, answer in [("read", new), ("stat", len(new)), ("stat", len(new) - 1), ("read", new[:-1]), ("list", ["file"])]:
            sightings.note("/q", op, 0, answer)
        self.assertEqual([run["version"] for run in sightings.runs], [2, 1, None, None])


class ScatteredFiles(Case):
    def read(self, *versions: int, **fields: object) -> dict:
        data = bytearray(content.SCATTERED_BYTES)
        for version in versions:
            apply_edits(data, 7, version)
        told = dict(seed=7, version=2, least=2, most=2, sums=[[0, len(data), zlib.crc32(data)]], failure=None)
        return event("scattered_read", **told | fields)

    def test_a_file_has_every_commits_writes_in_order(self) -> None:
        self.check("", self.read(0, 1, 2), self.read(0, 1, 2))
        self.check("patches", self.read(0, 2))
        self.check("patches", self.read(0, 2, 1))

    def test_its_version_is_neither_old_nor_aborted(self) -> None:
        flaws: list[dict] = [dict(least=3, most=3), dict(least=1, most=1), dict(version=None), dict(failure=dict(error="io"))]
        for flaw in flaws:
            self.check("patches", self.read(0, 1, 2, **flaw))


class UnpackedTrees(Case):
    WHOLE = {name: zlib.crc32(data) for name, data in content.unpacked(7).items()}

    def unpacked(self, broken: str, code: int | None, sums: dict, lines: int, said: str = "") -> None:
        self.check(broken, event("unpacked", seed=7, meant_code=0, code=code, sums=sums, lines=lines, said=said))

    def test_the_tree_and_the_append_are_there_just_if_the_run_committed(self) -> None:
        for code, if_there, if_not in [(0, "", "unpacked"), (1, "unpacked", ""), (3, "", "")]:
            self.unpacked(if_there, code, self.WHOLE, 1)
            self.unpacked(if_not, code, {}, 0)

    def test_no_part_is_missing_or_left_over(self) -> None:
        for sums in [dict(list(self.WHOLE.items())[1:]), self.WHOLE | dict(draft=0), dict.fromkeys(self.WHOLE, 0)]:
            self.unpacked("unpacked", 0, sums, 1)
        for lines in [0, 2]:
            self.unpacked("unpacked", 3, self.WHOLE, lines)

    def test_it_loses_a_conflict_only_over_the_logs_size_and_ends(self) -> None:
        lost = "lost a conflict on /unpacked/{}: it {}, and then ada changed it"
        self.unpacked("", 1, {}, 0, lost.format("log", "read that file's size"))
        self.unpacked("apart", 1, {}, 0, lost.format("log", "followed that path"))
        self.unpacked("apart", 1, {}, 0, lost.format("1/a", "read that file's size"))
        self.unpacked("apart", 1, {}, 0, "it asked for its size, and then ada changed it")
        self.unpacked("progress", None, {}, 0)


class Turns(Case):
    def test_a_writer_has_all_that_the_other_has_saved(self) -> None:
        for broken, found in [("mounts", 1), ("", 2), ("", 3), ("mounts", 4)]:
            seen = [dict(least=2, most=3, found=found)]
            self.check(broken, event("race", name="take_turns", seed=0, folder="/f", mounts=[], errors=[], seen=seen))
