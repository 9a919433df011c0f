"""Judges a copy of the tree of `load/busy_tree.py`."""

import zlib

from content import BUSY_FILES, BUSY_TURNS, busy_piece


def sums_of_version(version: int) -> dict[str, int]:
    files: dict[str, bytes] = {}
    for name, offset, data in map(busy_piece, range(1, version + 1)[-BUSY_TURNS * len(BUSY_FILES) :]):
        old = files.get(name, b"").ljust(offset, b"\0")
        files[name] = old[:offset] + data + old[offset + len(data) :]
    return {name: zlib.crc32(data) for name, data in files.items()}


def flaw_of(tree: dict) -> str | None:
    """It must be one whole version, and none older than `oldest`."""
    marks = [name for name in tree["names"] if name not in tree["sums"]]
    if len(marks) != 1 or not marks[0].startswith("at-"):
        return f"has the names {marks}, and not one version's"
    if (version := int(marks[0].removeprefix("at-"))) < tree["oldest"]:
        return f"has version {version}, but was begun after {tree['oldest']}"
    return None if tree["sums"] == sums_of_version(version) else f"does not have the files of its version, {version}"
