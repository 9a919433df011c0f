"""The checks that `--gateways` adds, on records made by hand. Each bad one differs from a good one in one respect."""

import zlib

from content import s3_object
from tests.test_checker import Case


def write(token: int, parent: int | None, start: float, result: str = "stored") -> dict:
    told = dict(token=token, parent=parent, result=result, hung=False)
    return dict(event="object_write", path="/k", way="put", start=start, at=start + 5, **told)


def read(token: int | None, start: float, data: bytes | None = None, **fields: object) -> dict:
    data = data or (s3_object(token) if token else b"")
    got = dict(status=200 if token else 404, said="", token=token, size=len(data), crc=zlib.crc32(data), whole=True, hung=False)
    return dict(event="object_read", path="/k", way="s3", start=start, at=start + 1, **got) | fields


def pinned(token: int, start: float, **fields: bool) -> dict:
    return read(token, start, way="link", link="l", made=[8, 11]) | fields


FIRST, SECOND = write(1, None, 0), write(2, 1, 10)


class Objects(Case):
    def test_of_writes_with_one_condition_one_wins(self) -> None:
        self.check("", FIRST, SECOND, write(3, 1, 11, "PreconditionFailed"))
        self.check("objects", FIRST, SECOND, write(3, 1, 11))
        self.check("objects", FIRST, write(3, None, 1))
        self.check("", FIRST, SECOND, write(3, 1, 11, "unknown"))
        self.check("objects", FIRST, SECOND, write(3, 1, 11, "unknown"), read(3, 20))

    def test_a_write_is_refused_only_for_a_reason(self) -> None:
        self.check("objects", FIRST, write(2, 1, 10, "PreconditionFailed"))
        self.check("objects", FIRST, write(2, 1, 10, "AccessDenied"))
        self.check("", FIRST, write(2, 1, 10, "ServiceUnavailable"))

    def test_a_write_that_was_refused_or_cut_never_shows(self) -> None:
        for broken, result in [("", "unknown"), ("objects", "cut"), ("objects", "ServiceUnavailable"), ("objects", "aborted")]:
            self.check(broken, FIRST, write(2, 1, 10, result), read(2, 20))

    def test_a_read_gives_one_object_or_breaks_off(self) -> None:
        start = s3_object(1)[:-1]
        self.check("", FIRST, read(1, 7), read(1, 7, start, whole=False))
        self.check("objects", FIRST, read(1, 7, start))
        self.check("objects", FIRST, read(1, 7, start[:16] + s3_object(2)[16:], whole=False))

    def test_a_read_misses_nothing_that_was_acknowledged_or_seen(self) -> None:
        self.check("", FIRST, SECOND, read(1, 14))
        self.check("objects", FIRST, SECOND, read(1, 16))
        self.check("objects", FIRST, SECOND, read(2, 11), read(1, 14))
        self.check("objects", FIRST, read(None, 6))
        self.check("", FIRST, dict(event="object_retired", path="/k", at=5.5), read(None, 6))

    def test_a_gateway_answers(self) -> None:
        self.check("progress", FIRST | dict(result="unknown", hung=True))


class Links(Case):
    def test_a_pinned_link_shows_one_object_of_the_time_when_it_was_made(self) -> None:
        self.check("", FIRST, SECOND, pinned(1, 20), pinned(1, 30))
        self.check("", FIRST, SECOND, pinned(2, 20), pinned(2, 30))
        self.check("links", FIRST, SECOND, pinned(1, 20), pinned(2, 30))
        self.check("links", FIRST, write(2, 1, 12), pinned(2, 20))
        self.check("links", FIRST, write(2, 1, 2.5), pinned(1, 20))

    def test_another_link_shows_the_newest(self) -> None:
        self.check("links", FIRST, SECOND, read(1, 20, way="link"))

    def test_a_link_serves_until_it_is_revoked_and_no_longer(self) -> None:
        refusal = read(None, 20, way="link", status=403)
        self.check("", FIRST, refusal | dict(revoked=True))
        self.check("links", FIRST, refusal)
        self.check("links", FIRST, pinned(1, 20, revoked=True))

    def test_only_a_jump_of_a_namenodes_clock_excuses_an_early_end(self) -> None:
        refusal = read(None, 20, way="link", status=403, said="ExpiredToken")
        for broken, role, start in [("", "coordinator", 9), ("links", "coordinator", 30), ("links", "worker", 9)]:
            self.check(broken, FIRST, refusal, dict(event="fault", kind=f"clock jump: {role}", victims=[], start=start, at=99))

    def test_no_jump_excuses_a_link_that_is_gone(self) -> None:
        refusal = read(None, 20, way="link", status=403, said="there is no such link, or it has been revoked")
        self.check("links", FIRST, refusal, dict(event="fault", kind="clock jump: coordinator", victims=[], start=9, at=99))
