"""Map/reduce jobs."""

import builtins
import json
import os
import warnings
from collections.abc import Iterable, Mapping
from typing import Any

from . import _losses, _native, errors
from ._records import Attempt, JobStatus, record
from .errors import JobFailed

Path = str | os.PathLike[str]
Spec = Mapping[str, Any] | Path


class Jobs:
    """A cluster's jobs. Get it from `Client.jobs`. Submitting is no part of any transaction, so a client that has
    joined one can neither start nor cancel a job.

    A name is that of one of your own jobs. An administrator may give `user` to mean someone else's.
    """

    def __init__(self, native: _native.Jobs, joined: bool) -> None:
        self._native = native
        self._joined = joined

    def submit(self, spec: Spec, *, again: bool = False) -> JobStatus:
        """Returns once the job is durable. `spec` names a TOML file, or is a dict with the same keys.

        The same job, running or published, is joined. That raises `FileExistsError` if its input or output has changed
        since it was published, or if it has failed and keeps its work. With `again`, one that has ended is replaced.
        """
        return _status(self._submit(spec, again))

    def run(self, spec: Spec, *, again: bool = False) -> JobStatus:
        """Submits and waits."""
        return _published(self._native.follow(self._submit(spec, again)))

    def resume(
        self, name: str, *, accept: Path | Iterable[Path] = (), skip_failed: bool = False, user: str | None = None
    ) -> JobStatus:
        """Runs the unfinished tasks of a failed job that has `keep_going`, and waits.

        It goes on although the paths in `accept` have changed since finished tasks read them.
        With `skip_failed` it publishes without the maps that have failed, and lists them in the output's `_SKIPPED`.
        """
        paths = [os.fspath(path) for path in ([accept] if isinstance(accept, str | os.PathLike) else accept)]
        return _published(self._native.follow(self._for_change().resume(name, paths, skip_failed, user)))

    def wait(self, name: str, *, user: str | None = None) -> JobStatus:
        """Returns once the job is published, or raises `JobFailed`. Ctrl-C stops the waiting, not the job."""
        return _published(self._native.wait(name, user))

    def status(self, name: str, *, user: str | None = None) -> JobStatus:
        return _status(self._native.status(name, user))

    def cancel(self, name: str, *, user: str | None = None) -> bool:
        """False if it was too late: the job had been published, or had failed and kept nothing."""
        return _status(self._for_change().cancel(name, user)).state == "cancelled"

    def attempts(self, name: str, *, user: str | None = None) -> builtins.list[Attempt]:
        """In order of starting."""
        return [record(Attempt, fields) for fields in json.loads(self._native.attempts(name, user))]

    def list(self, *, user: str | None = None) -> builtins.list[JobStatus]:
        """Everybody's jobs, or one user's."""
        return [record(JobStatus, fields) for fields in json.loads(self._native.list(user))]

    def _for_change(self) -> _native.Jobs:
        if self._joined:
            message = "this process has joined a transaction, which a job cannot be part of; connect(join=False)"
            raise errors._of("invalid", message)
        _losses.report()
        return self._native

    def _submit(self, spec: Spec, again: bool) -> str:
        if isinstance(spec, Mapping):
            return self._for_change().submit_json(json.dumps(dict(spec), default=os.fspath), again)
        return self._for_change().submit_file(os.fspath(spec), again)


def _status(text: str) -> JobStatus:
    return record(JobStatus, json.loads(text))


def _published(text: str) -> JobStatus:
    status = _status(text)
    if status.state != "published":
        raise JobFailed(status)
    if status.warning:
        warnings.warn(f"job {status.name}: {status.warning}", stacklevel=3)
    return status
