"""Reads, on either mount, of a file that is still open for writing."""

import errno
import json
import os
import tempfile
import time

from common import content, crc
from rig import now
from workloads.lane import Lane


class Rereader(Lane):
    """Writes a file on a mount and rereads it, unclosed. Its peeker only reads."""

    def once(self):
        draw, token = self.draw, self.token()
        mount, path, first = draw.choice(["mountA", "mountB"]), f"/reread/{token}", draw.choice([0, 5000, 200000])
        appending, slow = draw.random() < 0.25, draw.random() < 0.15
        self.insist(self.fs.put, path, content(token, first))
        (self.scratch / "new").write_text(json.dumps({"path": path, "mount": mount, "slow": slow, "send": not slow and draw.random() < 0.15, "peek": draw.choice([mount, mount, "mountA", "mountB"])}))
        (self.scratch / "new").rename(self.scratch / "current")
        calls, size, file, last = [], first, None, 0

        def call(op, function, **fields):
            start = now()
            try:
                seen = function()
            except OSError as error:
                calls.append({"op": op, **fields, "start": start, "end": now(), "error": errno.errorcode[error.errno]})
                return False
            calls.append({"op": op, **fields, "start": start, "end": now(), **({"got": [len(seen), crc(seen)]} if op == "read" else {"got": seen})})
            return True

        def reread(function):
            """Through the descriptor that wrote, or through another that only reads."""
            if not apart:
                return function(file)
            other = os.open(f"{self.home}/{mount}{path}", os.O_RDONLY)
            try:
                return function(other)
            finally:
                os.close(other)

        apart = draw.random() < 0.4
        if call("open", lambda: os.open(f"{self.home}/{mount}{path}", (os.O_WRONLY if apart else os.O_RDWR) | os.O_APPEND * appending)):
            file = calls[0]["got"]
            for _ in range(1 if slow else draw.choice([10, 40, 80])):
                op = "write" if slow else draw.choices(["write", "truncate", "fsync"], [20, 2, 1])[0]
                if op == "write":
                    piece, length = self.token(), draw.choice([1, 100, 4096, 5000, 70000])
                    last = size if appending else draw.choice([size, size, draw.randrange(size + 1), draw.randrange(size + 9000), 0])
                    ok, size = call(op, lambda: os.pwrite(file, content(piece, length), last), token=piece, size=length, offset=last), max(size, last + length)
                elif op == "truncate":
                    size = draw.randrange(size + 5000)
                    ok = call(op, lambda: os.ftruncate(file, size), size=size)
                else:
                    ok = call(op, lambda: os.fsync(file))
                if slow:
                    time.sleep(8)
                for _ in range(draw.choice([0, 1, 1, 3]) * ok):
                    time.sleep(draw.choice([0, 0, 0, 0.001, 0.005, 0.03]))
                    offset, length = draw.choice([last, last, draw.randrange(size + 1), 0]), draw.choice([64, 4096, 80000])
                    ok = ok and (call("read", lambda: reread(lambda by: os.pread(by, length, offset)), offset=offset, size=length) if draw.random() < 0.8
                                 else call("size", lambda: reread(os.fstat).st_size))
                if not ok:
                    break
            call("close", lambda: os.close(file))
        start, data = now(), self.insist(self.fs.read, path)
        self.log("reread", path=path, token=token, first=first, mount=mount, apart=apart, appending=appending, calls=calls, after={"start": start, "got": [len(data), crc(data)]})
        time.sleep(0.1)


class Peeker(Lane):
    def once(self):
        draw, source = self.draw, self.home / f"scratch/{self.name.replace('peeker', 'rereader')[:9]}/current"
        try:
            current = json.loads(source.read_text())
        except FileNotFoundError:
            return time.sleep(0.1)
        mount = "mountB" if current["slow"] and current["mount"] == "mountA" else "mountA" if current["slow"] else current["peek"]
        calls, opened = [], now()
        try:
            start = opened
            file = os.open(f"{self.home}/{mount}{current['path']}", os.O_RDONLY)
            try:
                for _ in range(draw.choice([1, 3, 20])):
                    start = now()
                    if current["send"]:
                        with tempfile.TemporaryFile() as sink:
                            calls.append({"op": "send", "start": start, "got": os.sendfile(sink.fileno(), file, 0, 1 << 20), "end": now()})
                    elif draw.random() < 0.2:
                        calls.append({"op": "size", "start": start, "got": os.fstat(file).st_size, "end": now()})
                    else:
                        offset = draw.choice([0, 0, draw.randrange(60)]) * 4096
                        data = os.pread(file, 4096, offset)
                        calls.append({"op": "read", "offset": offset, "size": 4096, "start": start, "end": now(), "got": [len(data), crc(data)]})
                    time.sleep(0.1 if current["slow"] else draw.choice([0, 0.002, 0.01]))
            finally:
                os.close(file)
        except OSError as error:
            calls.append({"op": "read", "start": start, "end": now(), "error": errno.errorcode[error.errno]})
        self.log("peek", path=current["path"], mount=mount, opened=opened, calls=calls)
        time.sleep(0.01)
