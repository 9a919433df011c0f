"""Storing the logs of a failed job, which commits nothing. That must not make or change any of its outputs."""

import io
import os
import secrets
import shutil
import tarfile
from collections.abc import Iterable
from pathlib import Path
from typing import IO


class Outputs:
    """The places of a job's outputs. Whatever the executor put there would look to Snakemake like finished work."""

    def __init__(self, files: Iterable[str]):
        self.places = {place for file in files for place in names_of(file)}

    def hold(self, path: str | Path) -> bool:
        """Whether it is one of them, or lies in one."""
        return any(above in self.places for name in names_of(path) for above in [name, *name.parents])


class FailedLogs:
    """Each goes to its own place, or below `aside` if that place is within an output."""

    def __init__(self, logs: list[Path], outputs: Outputs, aside: Path):
        self.logs, self.outputs, self.aside = logs, outputs, aside
        shutil.rmtree(aside, ignore_errors=True)

    def unpack(self, packed: bytes) -> bool:
        """Stores what task.py has packed. False if the archive is not whole, as when its job was killed."""
        try:
            with tarfile.open(fileobj=io.BytesIO(packed)) as archive:
                for member in archive.getmembers():
                    number, *below = Path(member.name).parts
                    if ".." in below:
                        continue
                    path = self.place_of(int(number), *below)
                    if content := archive.extractfile(member):
                        store(content, path, member.mode)
                    else:
                        path.mkdir(member.mode | 0o700, parents=True, exist_ok=True)
        except (tarfile.TarError, EOFError):
            return False
        return True

    def write_each(self, text: str) -> None:
        for number, log in enumerate(self.logs):
            if not log.is_dir():
                # Nothing says who the rule would have let read these words.
                store(io.BytesIO(text.encode()), self.place_of(number), 0o600)

    def place_of(self, number: int, *below: str) -> Path:
        log = self.logs[number]
        if not self.outputs.hold(log.joinpath(*below)):
            return log.joinpath(*below)
        # The output's folder may have been what kept others out.
        self.aside.mkdir(0o700, exist_ok=True)
        return self.aside.joinpath(str(number), log.name, *below)


def names_of(path: str | Path) -> set[Path]:
    """As it is spelt, and through links. An output that is a link stands for what that leads to as well."""
    plain = Path(os.path.abspath(path))
    return {plain, Path(os.path.realpath(plain.parent), plain.name), Path(os.path.realpath(path))}


def store(content: IO[bytes], log: Path, mode: int) -> None:
    """It replaces the old log, as Snakemake does. To write into that would also change whatever it is a link to."""
    log.parent.mkdir(parents=True, exist_ok=True)
    draft = log.with_name(f".log-{secrets.token_hex(8)}")
    try:
        with open(draft, "xb", opener=lambda path, flags: os.open(path, flags, mode)) as file:
            shutil.copyfileobj(content, file)
        draft.replace(log)
    finally:
        draft.unlink(missing_ok=True)
