"""A transaction within a `with` block of the same filesystem is refused, and leaves that block as it was."""

import contextlib

import fsspec
import pytest

from pactfs import errors


def nest_a_block(filesystem):
    with filesystem.transaction:
        pass


def start_and_end(filesystem):
    try:
        filesystem.start_transaction()
    finally:
        filesystem.end_transaction()


def start_and_abort(filesystem):
    try:
        filesystem.start_transaction()
    finally:
        filesystem.transaction.complete(commit=False)


def only_start(filesystem):
    filesystem.start_transaction()


helpers = pytest.mark.parametrize("helper", [nest_a_block, start_and_end, start_and_abort, only_start])


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs", skip_instance_cache=True)


@helpers
@pytest.mark.parametrize("fails", [True, False])
def test_a_block_commits_all_or_nothing(client, spec, home, helper, fails):
    with contextlib.suppress(ZeroDivisionError), spec.transaction:
        spec.pipe(f"{home}/first", b"1")
        with pytest.raises(errors.Invalid, match="do not nest|only a block"):
            helper(spec)
        spec.pipe(f"{home}/second", b"2")
        1 / (not fails)
    assert client.listdir(home) == ([] if fails else ["first", "second"])
