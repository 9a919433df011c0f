"""Transactions, files and jobs on a pactfs cluster. See docs/guides/python.md.

    import pactfs

    fs = pactfs.connect()
    with fs.transaction() as txn:
        txn.put("/results/summary", b"all is well\\n")
        txn.rename("/results/draft", "/results/final")
"""

from . import errors
from ._client import Client, Transaction, connect
from ._files import Files
from ._jobs import Jobs
from ._records import Attempt, JobStatus, Stat
from .errors import Conflict, Error, JobFailed, OutcomeUnknown

__all__ = [
    "Attempt",
    "Client",
    "Conflict",
    "Error",
    "Files",
    "JobFailed",
    "JobStatus",
    "Jobs",
    "OutcomeUnknown",
    "Stat",
    "Transaction",
    "connect",
    "errors",
]
