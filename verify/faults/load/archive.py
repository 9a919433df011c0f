"""The requests that `--disks` adds: files that are coded, decoded and read again and again while their datanodes fail."""

import itertools
import os
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from random import Random
from typing import Any

from load.clients import Program
from record import now

READERS, FILES_EACH = 3, 4
LARGEST_BYTES = 3 << 20
CROWD, HOT_BYTES = 10, 8 << 20
CODING = ["8+4", "--after", "1s"]


class Archive:
    def __init__(self, load: Any) -> None:
        self._load, self._numbers = load, itertools.count()

    def code_everything(self) -> None:
        """The other workloads' larger blocks are then coded too, so all verdicts judge coding."""
        self._load.insist("mkdir", path=self._load.root, parents=True)
        self.command("set-coding", *CODING, self._load.root)

    def workloads(self) -> list[Callable]:
        return [self._workload() for _ in range(READERS)] + [self._read_in_a_crowd] * (os.geteuid() == 0)

    def _workload(self) -> Callable:
        files: list[tuple[str, bytes]] = []

        def archive(draw: Random) -> None:
            self._load.rest(draw.uniform(0, 0.5))
            if len(files) < FILES_EACH:
                files.append(self.store(draw.randbytes(draw.randrange(1, LARGEST_BYTES))))
            path, data = file = draw.choice(files)
            offset = draw.choice([0, draw.randrange(len(data))])
            self.read(path, data, offset, draw.choice([len(data), draw.randrange(1, 100_000)]))
            if (chance := draw.random()) < 0.02:
                files.remove(file)
                self._load.remove(path)
            elif chance < 0.1:
                self.command("set-coding", *(["none"] if chance < 0.035 else CODING), path)

        return archive

    def _read_in_a_crowd(self, draw: Random) -> None:
        """Readers on many of the datanodes' machines want one file at once, and so their reads are routed."""
        self._load.rest(draw.uniform(0, 3))
        hosts = sorted({it["host"] for it in (self._load.program.report("df") or {}).get("datanodes", [])})
        (path, data), program = self.store(draw.randbytes(HOT_BYTES)), self._load.observer.program
        self.command("set-coding", *draw.choice([["none"], CODING]), path)

        def read_on(host: str) -> None:
            named = ["unshare", "--uts", "sh", "-c", 'hostname "$0" && exec "$@"', host]
            code, output, said = Program(program.path, program.cluster_file, named).run("cat", path)
            sent = data if code == 0 else data[: len(output)]
            told = dict(code=code, got=zlib.crc32(output), said=said[-400:].decode(errors="replace"))
            self._load.recorder.add("crowd_read", path=path, host=host, sent=zlib.crc32(sent), **told)

        with ThreadPoolExecutor(CROWD) as pool:
            list(pool.map(read_on, draw.sample(hosts, min(CROWD, len(hosts)))))
        self._load.remove(path)

    def store(self, data: bytes) -> tuple[str, bytes]:
        """Half of it is made to compress, so that a row's chunks differ in size."""
        path, half = f"{self._load.root}/archive-{next(self._numbers)}", len(data) // 2
        data = data[:half].translate(b"ACGT" * 64) + data[half:]
        self._load.insist("write", path=path, offset=0, data=data)
        return path, data

    def read(self, path: str, data: bytes, offset: int = 0, length: int | None = None, must: str | None = None) -> None:
        """`must` says why the read may not fail, if it may not."""
        start, coded = now(), sum(bool(block.get("fragments")) for block in self.blocks(path))
        reply = self._load.observer.call("read", path=path, offset=offset, length=length)
        got = zlib.crc32(reply["data"]) if reply["ok"] else None
        told = dict(got=got, error=reply.get("error"), said=reply.get("message"))
        sent = zlib.crc32(data[offset:][:length])
        self._load.recorder.add("coded_read", start=start, path=path, coded=coded, must=must, sent=sent, **told)

    def blocks(self, path: str) -> list[dict]:
        while (blocks := self._load.program.report("blocks", path)) is None:
            self._load.rest(0.5)
        return blocks

    def command(self, *words: str) -> None:
        while self._load.program.run(*words)[0] != 0:
            self._load.rest(0.5)
