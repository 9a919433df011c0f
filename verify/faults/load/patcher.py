"""A program that patches a table within the transaction that it has joined, and prints its own line of the record.

It is a job's task, or the command of `pactfs run`, and so does not know whether it commits. A job's first task does
`load.chores` beforehand, and prints a line about those.
Usage: patcher TABLE FIRST_NUMBER. Each attempt draws its number from the next thousand, or its task's thousand after that.
"""

import json
import os
import random
import subprocess
import sys

from load.chores import do_chores
from load.clients import Batch, Program
from load.table import Table
from load.transaction import Transaction

NUMBERS_PER_TASK = 1000


def print_line(**fields):
    """In one write, since a doomed attempt is killed at any moment. Unbuffered, `print` would write the newline apart."""
    sys.stdout.write(json.dumps(fields) + "\n")
    sys.stdout.flush()


class Printer:
    def add(self, _event, number, ops, **_fields):
        print_line(number=number, ops=ops)


class Caller:
    """Makes a request with a command of its own, or through one `pactfs batch`."""

    name = "patcher"

    def __init__(self, draw):
        self._draw, self._share_of_commands = draw, draw.choice([0, 0.5, 1])
        self._program = os.environ.get("PACTFS", "pactfs")
        self._batch = None

    def call(self, op, txn, path, offset, length=None, data=b""):
        if self._draw.random() >= self._share_of_commands:
            self._batch = self._batch or Batch(Program(self._program, None))
            return self._batch.call(op, txn=txn, path=path, offset=offset, length=length, data=data or None)
        words = ["cat", "--length", str(length)] if op == "read" else ["write"]
        done = subprocess.run([self._program, *words, "--offset", str(offset), path], input=data, capture_output=True)
        if done.returncode:
            return {"ok": False, "error": "gone", "message": done.stderr.decode(errors="replace")}
        return {"ok": True, "data": done.stdout}

    def close(self):
        if self._batch:
            self._batch.end_input()
            self._batch.process.wait()


class Joined(Transaction):
    def _begin(self):
        self._batch = self._client

    def _end(self, commit):
        self._client.close()
        return "ready" if commit else "abandoned"


def main():
    draw = random.Random()
    task = int(os.environ.get("PACTFS_TASK", 0))
    number = int(sys.argv[2]) + task * NUMBERS_PER_TASK + draw.randrange(NUMBERS_PER_TASK)
    if task == 0 and "PACTFS_OUT" in os.environ:
        seen = do_chores(f"{os.environ['PACTFS_OUT']}/chores", number)
        print_line(number=number, seen=seen)
    steps = Table(sys.argv[1]).shared_steps(draw)
    result = Joined(Printer(), Caller(draw), "joined", number).perform(lambda txn: [step(txn, draw) for step in steps])
    sys.exit(result != "ready")
