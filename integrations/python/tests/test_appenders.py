"""An appender that takes back its own bytes must not take anybody else's."""

import os

import pytest

from pactfs import errors


@pytest.mark.parametrize("buffering", [0, -1])
@pytest.mark.parametrize("old", [None, b"old "])
@pytest.mark.parametrize("rival", ["before", "after", None])
def test_a_truncation_cuts_off_no_other_append(client, home, rival, old, buffering):
    path = f"{home}/log"
    if old:
        client.put(path, old)

    def append_and_take_back():
        with client.open(path, "ab", buffering=buffering) as file:
            file.write(b"mine ")
            end = file.tell()
            file.write(b"a mistake ")
            if rival == "before":
                client.append(path, b"theirs")
            file.truncate(end)
            if rival == "after":
                client.append(path, b"theirs")

    if rival:
        pytest.raises(errors.Conflict, append_and_take_back)
    else:
        append_and_take_back()
    assert client.read(path) == (old or b"") + (b"theirs" if rival else b"mine ")


@pytest.mark.parametrize("buffering", [0, -1])
@pytest.mark.parametrize("whence", [os.SEEK_END, os.SEEK_CUR])
@pytest.mark.parametrize("first", [b"", b"mine "])
def test_a_seek_finds_the_end_in_a_transaction(client, home, buffering, whence, first):
    client.put(path := f"{home}/log", b"old ")
    with client.transaction() as txn, txn.open(path, "ab", buffering=buffering) as file:
        file.write(first)
        end = file.seek(0, whence)
        file.write(b"a mistake ")
        file.truncate(end)
    assert client.read(path) == b"old " + first


def test_a_text_appender_seeks_and_tells_in_a_transaction(client, home):
    client.put(path := f"{home}/log", b"old ")
    with client.transaction() as txn, txn.open(path, "a") as file:
        file.write("new ")
        assert file.tell() == file.seek(0, os.SEEK_END) == 8
        file.write("end")
    assert client.read(path) == b"old new end"
