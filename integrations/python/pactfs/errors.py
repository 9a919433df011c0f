"""What can go wrong. Each class says what the caller can do next; those that Python has a name for are also that."""

import errno

from ._records import JobStatus


class Error(OSError):
    """Any error from pactfs."""

    code = errno.EIO

    def __str__(self) -> str:
        return self.strerror or super().__str__()


class NotFound(Error, FileNotFoundError):
    code = errno.ENOENT


class Exists(Error, FileExistsError):
    code = errno.EEXIST


class NotADirectory(Error, NotADirectoryError):
    code = errno.ENOTDIR


class IsADirectory(Error, IsADirectoryError):
    code = errno.EISDIR


class NotEmpty(Error):
    code = errno.ENOTEMPTY


class Invalid(Error, ValueError):
    code = errno.EINVAL


class Denied(Error, PermissionError):
    code = errno.EACCES


class Corrupt(Error):
    """No copy of some block could be read intact."""


class Aborted(Error):
    """The transaction will never commit, so it is safe to run it again."""


class Conflict(Aborted):
    """Something that the transaction read has changed."""

    code = errno.EAGAIN


class Expired(Aborted):
    """Someone aborted the transaction, or this process was silent for too long."""

    code = errno.ESTALE


class NoSpace(Aborted):
    code = errno.ENOSPC


class Unavailable(Aborted):
    """Too few nodes answered in time."""

    code = errno.ETIMEDOUT


class OutcomeUnknown(Error):
    """The transaction, which the message names, may have committed. Ask `Client.outcome` before running it again."""


class FileLost(RuntimeError):
    """An earlier file was dropped unsaved, where nothing could be raised. The call that says so changed nothing.

    It is no `OSError`, since code that passes over the failure of its own call must not pass over this.
    """


class JobFailed(Exception):
    """A job failed or was cancelled, and published nothing."""

    def __init__(self, status: JobStatus) -> None:
        super().__init__(status)
        self.status = status

    def __str__(self) -> str:
        kept = f"\n{self.status.warning}" if self.status.warning else ""
        return f"job {self.status.name} published nothing: {self.status.error or self.status.state}{kept}"


_BY_KIND: dict[str, type[Error]] = {
    "not_found": NotFound,
    "exists": Exists,
    "not_a_directory": NotADirectory,
    "is_a_directory": IsADirectory,
    "not_empty": NotEmpty,
    "invalid": Invalid,
    "denied": Denied,
    "corrupt": Corrupt,
    "conflict": Conflict,
    "expired": Expired,
    "no_space": NoSpace,
    "unavailable": Unavailable,
    "unknown": OutcomeUnknown,
}


def _of(kind: str, message: str) -> Error:
    return _BY_KIND[kind](_BY_KIND[kind].code, message)
