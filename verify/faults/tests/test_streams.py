"""The checks that `--streams` adds, on records made by hand."""

from tests.test_checker import Case
from tests.test_users import event


def stream(code: int | None, said: str = "") -> dict:
    return event("stream", sent="1 9", code=code, said=said)


def probes(*times: float) -> list[dict]:
    return [dict(event="probe", at=at) for at in times]


class Streams(Case):
    def test_a_stream_holds_what_was_sent_just_if_it_committed(self) -> None:
        cases = [("", 0, "1 9"), ("bytes", 0, "2 9"), ("durable", 0, None), ("", 1, None), ("stale", 1, "1 9"), ("", 3, "1 9")]
        for broken, code, got in cases:
            self.check(broken, stream(code), event("stream_read", got=got), *probes(0, 30))

    def test_a_writer_fails_only_when_nobody_can_write(self) -> None:
        self.check("streams", stream(1), *probes(0, 28))
        self.check("streams", stream(1), *probes(2, 32))
        self.check("streams", stream(None), *probes(0, 30))
        self.check("streams", stream(1), *probes(0, 30), event("fault") | dict(kind="faults while idle"))
        for broken, said, count in [("", "too full", 2), ("streams", "too full", 1), ("streams", "gone", 2)]:
            episode = event("episode", kinds=["full disk: namenode"] * count, masked=False)
            self.check(broken, stream(1, said), episode, *probes(0, 2))
