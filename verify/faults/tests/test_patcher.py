"""What the patcher prints must stay readable wherever an attempt is killed."""

import contextlib
import io
import unittest

from load.patcher import Printer


class Writes(io.RawIOBase):
    def __init__(self):
        self.seen = []

    def writable(self):
        return True

    def write(self, data):
        self.seen.append(bytes(data))
        return len(data)


class Lines(unittest.TestCase):
    def test_a_line_is_one_write_though_python_is_unbuffered(self):
        writes = Writes()
        with contextlib.redirect_stdout(io.TextIOWrapper(writes, write_through=True)):  # type: ignore[type-var]
            Printer().add("txn", 1, [])
        self.assertEqual(writes.seen, [b'{"number": 1, "ops": []}\n'])
