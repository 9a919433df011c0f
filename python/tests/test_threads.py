"""Which threads' work belongs to `with spec.transaction`."""

import contextlib
import contextvars
from concurrent.futures import ThreadPoolExecutor

import fsspec
import pandas
import pytest
from conftest import StillThere

from pactfs import errors

FRAME = pandas.DataFrame({"chromosome": [1, 2], "depth": [30, 31]})


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs")


@pytest.mark.parametrize("options", [dict(), dict(timeout=60), dict(skip_instance_cache=True)])
def test_a_url_is_in_the_transaction_on_pyarrows_threads_too(client, home, options):
    spec = fsspec.filesystem("pactfs", **options)
    with spec.transaction:
        FRAME.to_parquet(f"pactfs://{home}/set", partition_cols=["chromosome"])
        assert client.listdir(home) == []
    assert len(spec.find(home)) == 2


@pytest.mark.parametrize("failure", [KeyboardInterrupt, errors.Conflict])
def test_work_that_outlives_a_failed_transaction_commits_nothing(client, spec, home, failure):
    """zarr goes on writing its other chunks after one has failed, or after Ctrl-C."""
    with pytest.raises(failure), spec.transaction:
        late, own = contextvars.copy_context(), fsspec.filesystem("pactfs", asynchronous=True)
        spec.exists(f"{home}/rival")
        spec.pipe(f"{home}/early", b"")
        client.put(f"{home}/rival", b"")
        if failure is KeyboardInterrupt:
            raise failure
    for around in contextlib.nullcontext(), spec.transaction:
        with around:
            for fs in spec, own:
                with pytest.raises(errors.Error):
                    late.run(fs.pipe, f"{home}/late", b"")
    own.pipe(f"{home}/afterwards", b"")
    assert client.listdir(home) == ["afterwards", "rival"]


def test_a_thread_that_minds_its_own_business_is_left_alone(client, spec, home):
    with contextlib.suppress(ZeroDivisionError), spec.transaction, ThreadPoolExecutor(1) as pool:
        pool.submit(lambda: fsspec.filesystem("pactfs").pipe(f"{home}/log", b"")).result()
        1 / 0
    assert client.listdir(home) == ["log"]


@pytest.mark.xfail(strict=True, raises=StillThere, reason="it makes the same calls as the thread of the test above")
def test_a_url_that_is_handed_to_a_thread_is_in_the_transaction(client, spec, home):
    with contextlib.suppress(ZeroDivisionError, errors.Invalid), spec.transaction, ThreadPoolExecutor(1) as pool:
        pool.submit(FRAME.to_csv, f"pactfs://{home}/part").result()
        1 / 0
    if client.listdir(home):
        raise StillThere
