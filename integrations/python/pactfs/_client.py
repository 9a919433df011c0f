"""Connections, and the transactions that they begin or join."""

from __future__ import annotations

import atexit
import contextlib
import functools
import itertools
import os
import random
import time
import weakref
from collections.abc import Callable
from typing import IO, Any, Literal, TypeVar

from . import _io, _losses, _native, errors
from ._files import Files, Path
from ._jobs import Jobs

Result = TypeVar("Result")

# Work that outlasts the timeout is still tried this often.
_TRIES_MIN = 8
_PAUSE_S_MAX = 0.5
# Apart from the caller's generator, whose sequence we must not disturb, and whose seed rivals may share.
_jitter = random.SystemRandom()
_clients: weakref.WeakSet[Client] = weakref.WeakSet()


@atexit.register
def _close_all() -> None:
    """Otherwise sessions would outlive the process by a lease, and its last blocks lack their third copy."""
    for client in list(_clients):
        client.close()


def connect(cluster: Path | None = None, *, timeout: float = 30, join: bool = True) -> Client:
    """A client of the cluster whose client.toml is `cluster`, or else `$PACTFS_CLUSTER`. It dials when first used.

    In a job's task or under `pactfs run` it joins that transaction instead, unless `join` is false, and refuses any
    cluster file but its own. `timeout` is how many seconds each call rides out failures before it gives up.
    """
    return Client(None if cluster is None else os.path.abspath(cluster), timeout, join)


def cluster_file(cluster: Path | None) -> str | None:
    """The file that is meant now, whatever later becomes of the environment and the working folder."""
    named = os.environ.get("PACTFS_CLUSTER") or None if cluster is None else cluster
    return None if named is None else os.path.abspath(named)


class Client(Files):
    """Each call is a transaction of its own, run again after a conflict; or, if `joined`, a part of the joined one."""

    def __init__(self, cluster: str | None, timeout: float, join: bool) -> None:
        self._cluster = cluster_file(cluster)
        self._timeout = timeout
        joined = _native.Files.join(cluster) if join else None
        self._client: _native.Client | None = None
        if joined is None:
            self._client = _native.Client(self._cluster, timeout)
            _clients.add(self)
            joined = self._client.files()
        super().__init__(joined, self.joined)

    @property
    def joined(self) -> bool:
        """Whether all that this client does belongs to the transaction of a task, or of `pactfs run`."""
        return self._client is None

    @functools.cached_property
    def jobs(self) -> Jobs:
        return Jobs(_native.Jobs(self._cluster, self._timeout), self.joined)

    def transaction(self) -> Transaction:
        """Begins a transaction. As a context manager it commits at the end of the block, or aborts on an exception."""
        return Transaction(self._own("a transaction cannot begin inside it; use transact(), which joins it").begin())

    def transact(self, work: Callable[[Files], Result], *, retries: int | None = None) -> Result:
        """Runs `work(txn)` and commits; after a conflict, again in a new transaction, until the timeout or `retries`.

        If `joined`, it runs once within that transaction, whose owner retries. Only the owner can undo it too, so let
        an exception from it end the process.
        """
        if self.joined:
            return _Part(self._native).run(work)
        deadline = time.monotonic() + self._timeout
        txn = self.transaction()
        for tries in itertools.count(1):
            try:
                with txn:
                    return work(txn)
            except errors.Conflict:
                out_of_time = tries >= _TRIES_MIN and time.monotonic() > deadline
                # The conflict may be another transaction's, which `work` used after it committed ours.
                if txn._may_have_committed or (out_of_time if retries is None else tries > retries):
                    raise
            # Rivals that collided once would otherwise keep in step.
            time.sleep(_jitter.uniform(0, min(0.001 * 2 ** min(tries, 16), _PAUSE_S_MAX)))
            txn = Transaction(self._own("it cannot be run again").begin_again(txn.id))
        raise AssertionError("the count never ends")

    def outcome(self, txid: str) -> Literal["open", "committed", "aborted"]:
        """What became of a transaction, as after `OutcomeUnknown`."""
        return self._own("it cannot ask about others; ask from another process").outcome(txid)

    def close(self) -> None:
        """Aborts the open transactions. It happens by itself when the process exits."""
        if self._client:
            self._client.close()

    def __enter__(self) -> Client:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _own(self, consequence: str) -> _native.Client:
        if self._client is None:
            message = f"this process has joined a transaction, and {consequence}, or connect(join=False)"
            raise errors._of("invalid", message)
        return self._client

    def _for_updating(self) -> tuple[_native.Files, Callable[[], None] | None]:
        if self._client is None:
            return super()._for_updating()
        txn = self._client.begin()
        return txn.files(), txn.commit

    def _opened_for_writing(self, file: IO[Any]) -> None:
        if self.joined:
            _io.raw_of(file).owe_to(self._native)


class _Part(Files):
    """One function's part in a joined transaction. As for a commit, its files must be closed when it returns."""

    def __init__(self, native: _native.Files) -> None:
        super().__init__(native, in_transaction=True)
        self._writers = _io.Writers()

    def run(self, work: Callable[[Files], Result]) -> Result:
        try:
            result = work(self)
            self._writers.check_finished()
        except BaseException as failure:
            self._writers.discard(failure)
            raise
        finally:
            self._ended = True
        return result

    def _opened_for_writing(self, file: IO[Any]) -> None:
        _io.raw_of(file).owe_to(self._native)
        self._writers.add(file)


class Transaction(Files):
    """One snapshot, taken by the first call, and changes that nobody else sees before they all commit."""

    def __init__(self, native: _native.Transaction) -> None:
        super().__init__(native.files(), in_transaction=True)
        self._txn = native
        self._writers = _io.Writers()
        self._may_have_committed = False

    @property
    def id(self) -> str:
        return self._txn.id()

    def commit(self) -> None:
        """Ends the transaction, whatever the result. It aborts, with `Invalid`, if a file is still open for writing."""
        if self._ended and not self._may_have_committed:
            raise errors._of("expired", f"transaction {self.id} has been aborted; begin another")
        try:
            self._writers.check_finished()
            if not self._ended:
                _losses.report()
        except BaseException:
            self.abort()
            raise
        self._ended = self._may_have_committed = True
        try:
            self._txn.commit()
        except errors.Aborted:
            self._may_have_committed = False
            raise

    def abort(self) -> None:
        """Does nothing once `commit` has been called."""
        if self._ended:
            return
        self._ended = True
        self._writers.discard()
        # Only we could commit it, so it is as good as aborted even if the coordinator cannot be told.
        with contextlib.suppress(errors.Error):
            self._txn.abort()

    def __enter__(self) -> Transaction:
        return self

    def __exit__(self, kind: type[BaseException] | None, *_: object) -> None:
        if kind:
            self.abort()
        elif not self._ended:
            self.commit()

    def _opened_for_writing(self, file: IO[Any]) -> None:
        self._writers.add(file)
