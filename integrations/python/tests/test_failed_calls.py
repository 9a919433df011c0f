"""What fsspec's calls and transactions leave behind when they fail."""

import asyncio
import contextlib

import fsspec
import pytest

from pactfs import errors


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs", skip_instance_cache=True)


@pytest.mark.parametrize("way", ["entered", "stack"])
def test_a_transaction_whose_function_was_interrupted_swallows_no_later_write(client, spec, home, way):
    def cell():
        spec.transaction.__enter__() if way == "entered" else contextlib.ExitStack().enter_context(spec.transaction)
        spec.touch(f"{home}/inside")
        raise KeyboardInterrupt

    with contextlib.suppress(KeyboardInterrupt):
        cell()
    with pytest.raises(errors.Invalid, match="now aborted"):
        spec.touch(f"{home}/refused")
    spec.touch(f"{home}/later")
    assert client.listdir(home) == ["later"]


def test_a_move_that_fails_makes_no_folder(client, spec, home):
    with pytest.raises(FileNotFoundError):
        spec.mv(f"{home}/missing", f"{home}/new/name")
    assert client.listdir(home) == []


def test_the_outcome_of_making_a_folder_does_not_pass_for_that_of_its_file(spec, home, monkeypatch):
    def lose_the_answer(*_, **__):
        raise errors._of("unknown", "ask `pactfs txn outcome 1-1`")

    monkeypatch.setattr(type(spec.client), "mkdir", lose_the_answer)
    with pytest.raises(errors.Unavailable, match="repeat the call"):
        fsspec.open(f"pactfs://{home}/f", "wb")


@pytest.mark.parametrize("on_thread", [False, True])
def test_a_transaction_whose_coroutine_failed_swallows_no_later_write(client, spec, home, on_thread):
    async def fail():
        spec.transaction.__enter__()
        await asyncio.to_thread(spec.touch, f"{home}/inside")
        raise KeyError

    async def go_on():
        with contextlib.suppress(KeyError):
            await fail()
        with pytest.raises(errors.Invalid, match="now aborted"):
            await asyncio.to_thread(spec.touch, f"{home}/refused") if on_thread else spec.touch(f"{home}/refused")

    asyncio.run(go_on())
    assert client.listdir(home) == []


def test_a_transaction_outlives_a_generator_that_is_dropped(client, spec, home):
    def paths():
        spec.transaction.__enter__()
        yield f"{home}/f"

    spec.touch(next(paths()))
    spec.end_transaction()
    assert client.listdir(home) == ["f"]


def test_but_not_a_context_manager_whose_block_fails(client, spec, home):
    @contextlib.contextmanager
    def atomically():
        spec.transaction.__enter__()
        yield
        spec.end_transaction()

    with pytest.raises(ZeroDivisionError), atomically():
        1 / 0
    with pytest.raises(errors.Invalid, match="now aborted"):
        spec.touch(f"{home}/refused")
    spec.touch(f"{home}/later")
    assert client.listdir(home) == ["later"]
