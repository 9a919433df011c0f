"""A file that is read in order is fetched ahead, unless that could make a transaction conflict."""

import random

import pytest

from pactfs import _read_ahead

MIB = 1 << 20
DATA = random.Random(1).randbytes(20 * MIB + 5)


class Counting:
    def __init__(self, files):
        self.files, self.calls = files, []

    def __getattr__(self, name):
        self.calls.append(name)
        return getattr(self.files, name)


@pytest.fixture
def path(client, home):
    client.put(f"{home}/reads", DATA)
    return f"{home}/reads"


def test_reading_in_order_opens_one_stream_and_jumping_opens_none(client, path):
    files = Counting(client._native.consistent())
    ahead = _read_ahead.ReadAhead(path)
    pieces = [piece for offset in range(0, len(DATA), MIB) for piece in ahead.read(files, offset, MIB)]
    assert b"".join(map(bytes, pieces)) == DATA
    assert files.calls == ["read"] * 4 + ["stream"]
    for offset in 3 * MIB, 9 * MIB, 0:
        assert ahead.read(files, offset, MIB) == [DATA[offset : offset + MIB]]
    assert files.calls[5:] == ["read"] * 3


@pytest.mark.parametrize("buffering", [0, -1])
def test_any_mix_of_reads_and_seeks_gives_the_bytes_that_were_opened(client, path, buffering):
    chance, place = random.Random(buffering), 0
    with client.open(path, "rb", buffering=buffering) as file:
        client.put(path, b"replaced")
        for _ in range(100):
            if chance.random() < 0.1:
                place = file.seek(chance.randrange(len(DATA)))
            size = chance.choice([1, 70_000, MIB, 3 * MIB + 1])
            into = bytearray(size)
            data = file.read(size) if chance.random() < 0.5 else into[: file.readinto(into)]
            assert data == DATA[place : place + size]
            place += len(data)


def test_a_transaction_does_not_conflict_on_bytes_far_ahead_of_its_reads(client, path):
    with client.transaction() as txn:
        with txn.open(path, "rb") as file:
            for _ in range(8):
                file.read(MIB)
        client.write(path, 12 * MIB, b"theirs")
        txn.put(f"{path}.done", b"")
    assert client.exists(f"{path}.done")
