"""Map/reduce jobs."""

import builtins
import json
import os
from collections.abc import Mapping
from typing import Any

from . import _native
from ._records import Attempt, JobStatus, record
from .errors import JobFailed

Spec = Mapping[str, Any] | str | os.PathLike[str]


class Jobs:
    """A cluster's jobs. Get it from `Client.jobs`. Submitting is no part of any transaction."""

    def __init__(self, native: _native.Jobs) -> None:
        self._native = native

    def submit(self, spec: Spec) -> JobStatus:
        """Returns once the job is durable. `spec` names a TOML file, or is a dict with the same keys."""
        if isinstance(spec, Mapping):
            return _status(self._native.submit_json(json.dumps(dict(spec), default=os.fspath)))
        return _status(self._native.submit_file(os.fspath(spec)))

    def wait(self, name: str) -> JobStatus:
        """Returns once the job is published, or raises `JobFailed`. Ctrl-C stops the waiting, not the job."""
        status = _status(self._native.wait(name))
        if status.state != "published":
            raise JobFailed(status)
        return status

    def run(self, spec: Spec) -> JobStatus:
        """Submits and waits."""
        return self.wait(self.submit(spec).name)

    def status(self, name: str) -> JobStatus:
        return _status(self._native.status(name))

    def cancel(self, name: str) -> bool:
        """False if it was too late: the job had been published, or had failed."""
        return _status(self._native.cancel(name)).state == "cancelled"

    def attempts(self, name: str) -> builtins.list[Attempt]:
        """In order of starting."""
        return [record(Attempt, fields) for fields in json.loads(self._native.attempts(name))]

    def list(self) -> builtins.list[JobStatus]:
        return [record(JobStatus, fields) for fields in json.loads(self._native.list())]


def _status(text: str) -> JobStatus:
    return record(JobStatus, json.loads(text))
