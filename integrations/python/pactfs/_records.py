"""What the cluster reports. The fields are those of the program's `--json`; all times are advisory."""

from dataclasses import dataclass
from typing import Any, Literal, TypeVar

Record = TypeVar("Record", "Stat", "JobStatus", "Attempt")


@dataclass(frozen=True)
class Stat:
    kind: Literal["file", "dir", "symlink", "fifo", "socket"]
    size: int
    mode: int
    owner: str
    group: str
    copies: int
    target: str | None
    """What a symbolic link points at."""
    mtime_ns: int
    links: int


@dataclass(frozen=True)
class JobStatus:
    id: str
    """Tells it from other jobs that have had the same name."""
    name: str
    user: str
    state: Literal["queued", "running", "published", "failed", "cancelled"]
    output: str
    tasks: int
    tasks_done: int
    attempts: int
    attempts_running: int
    conflicts: int
    """Attempts that lost a conflict."""
    last_conflict: str | None
    """The task, the path, how it was read and who changed it. Only the job's owner is told."""
    duplicates: int
    peak_memory_bytes: int
    """The most that any one attempt has used."""
    counters: dict[str, int]
    submitted_ms: int
    ended_ms: int | None
    error: str | None
    """Why it failed. Only its owner is told."""
    queued_for: str | None
    """What the job, or those of its tasks that could start, wait for."""
    waiting_for: str | None
    """From `status`: processes that keep an attempt from ending, though its command has exited."""
    warning: str | None
    """Of a published job that has probably not done what was meant."""
    kept_until_ms: int | None
    """Until when a failed job can be resumed."""
    joined: bool
    """From `submit`: the job existed already. From `run`: it had been published already, so nothing ran."""
    tasks_skipped: int
    """The maps that `skip_failed` has left out."""


@dataclass(frozen=True)
class Attempt:
    stage: Literal["setup", "map", "reduce"]
    task: int
    attempt: int
    worker: str
    duplicate: bool
    started_ms: int
    duration_ms: int
    commit_ms: int | None
    queued_ms: int
    cores: int
    memory_bytes: int
    """What it was allowed, or 0 if there was no limit."""
    cpu_ms: int
    peak_memory_bytes: int
    outcome: Literal["running", "committed", "recomputed", "failed", "interrupted", "superseded"]
    reason: str
    stderr: str
    """The end of what its commands wrote there."""


def record(kind: type[Record], fields: dict[str, Any]) -> Record:
    return kind(**{name: fields[name] for name in kind.__dataclass_fields__})
