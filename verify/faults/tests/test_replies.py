"""The recorder's own clients must outlast the faults that are dealt to them."""

import json
import os
import signal
import subprocess
import sys
import unittest
from pathlib import Path

LENGTH = 2_000_000  # More than a pipe holds.
PROGRAM = f"from syscalls import serve; serve(lambda **_: dict(data='A' * {LENGTH}), None)"


class Replies(unittest.TestCase):
    def test_a_pause_in_the_middle_of_a_reply_loses_none_of_it(self):
        command, folder = [sys.executable, "-u", "-c", PROGRAM], Path(__file__).parent.parent / "load"
        with subprocess.Popen(command, cwd=folder, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0) as client:
            assert client.stdin and client.stdout
            client.stdin.write(b'{"id": 1}\n')
            first = client.stdout.read(1)
            client.send_signal(signal.SIGSTOP)
            os.waitpid(client.pid, os.WUNTRACED)
            client.send_signal(signal.SIGCONT)
            rest, _ = client.communicate()
        self.assertEqual(len(json.loads(first + rest)["data"]), LENGTH)
