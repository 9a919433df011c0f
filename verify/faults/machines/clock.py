"""One clock for all machines, with known error, by Cristian's algorithm. `python3 -m machines.clock PORT` serves it.

The server read its clock between the sending of a probe and the arrival of the answer, which bounds the offset on both sides.
The bounds widen as they age. A call is stamped with the earliest time at which it can have begun and the latest at which it
can have ended, so "A ended before B began" is never said wrongly.
"""

import contextlib
import math
import socket
import struct
import sys
import threading
import time

# The most by which two clocks' rates are taken to differ. A probe that contradicts this voids the record.
DRIFT = 500e-6


class Clock:
    def __init__(self, address, complain):
        host, port = address.rsplit(":", 1)
        self._server, self._complain = (host, int(port)), complain
        self._bounds = (-math.inf, math.inf, time.monotonic())
        self._known = threading.Event()
        threading.Thread(target=self._probe_forever, daemon=True).start()
        self._known.wait()

    def earliest(self):
        now = time.monotonic()
        return math.floor((now + self._offsets(now)[0]) * 1e4) / 1e4

    def latest(self):
        now = time.monotonic()
        return math.ceil((now + self._offsets(now)[1]) * 1e4) / 1e4

    def _offsets(self, now):
        low, high, at = self._bounds
        return low - DRIFT * abs(now - at), high + DRIFT * abs(now - at)

    def _probe_forever(self):
        link = socket.socket(type=socket.SOCK_DGRAM)
        link.settimeout(0.5)
        while True:
            with contextlib.suppress(OSError):
                link.sendto(struct.pack("d", time.monotonic()), self._server)
                while True:
                    sent, served = struct.unpack("dd", link.recv(16))
                    now = time.monotonic()
                    low, high = self._offsets(now)
                    low, high = max(low, served - now), min(high, served - sent + DRIFT * (now - sent))
                    if low > high:
                        self._complain(f"the clock has moved by {low - high:.4f} s more than it may")
                        low, high = served - now, served - sent
                    self._bounds = (low, high, now)
                    self._known.set()


if __name__ == "__main__":
    server = socket.socket(type=socket.SOCK_DGRAM)
    server.bind(("0.0.0.0", int(sys.argv[1])))
    while True:
        probe, sender = server.recvfrom(8)
        with contextlib.suppress(OSError):
            server.sendto(probe + struct.pack("d", time.monotonic()), sender)
