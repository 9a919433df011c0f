"""Judges what only `--fast-paths` records: looks at quiet trees, reads of scattered files, and unpacked trees."""

import collections
import math
import re
import zlib
from collections.abc import Iterator

import content
from checker.history import FAULT_ERRORS, History
from checker.registers import Register

PROMISE_OF = {"watch": "leases", "query": "queries"}


def check_quiet_trees(history: History) -> Iterator[tuple[str, str]]:
    """All looks, through leases or at members, are linearizable together with the commits."""
    looks = [(event, run) for kind in PROMISE_OF for event in history.events[kind] for run in event["seen"]]
    facts, first_sent = collections.defaultdict(list), {}
    for commit in history.events["quiet_commit"]:
        for kind, version in commit["new"].items():
            facts[commit["path"], kind] += [(commit["at"], version)] * commit["ok"]
            key = commit["path"], kind, version
            first_sent[key] = min(first_sent.get(key, math.inf), commit["start"])
    for _, run in looks:
        if run["version"] is not None:
            facts[run["path"], run["kind"]].append((run["first_end"], run["version"]))
    registers = {key: Register(known) for key, known in facts.items()}
    for event, run in looks:
        promise, key, version = PROMISE_OF[event["event"]], (run["path"], run["kind"]), run["version"]
        if version is None:
            yield promise, f"{event['client']} saw no whole version: {run}"
        elif version < (least := registers[key].least(run["last_start"])):
            yield promise, f"{event['client']} saw an old version, when {least} had been seen or acknowledged: {run}"
        elif version and run["first_end"] < first_sent.get((*key, version), math.inf):
            yield promise, f"{event['client']} saw a version whose commit had not been asked for: {run}"
    for event in history.events["query"]:
        if event["failure"] and event["failure"]["error"] not in FAULT_ERRORS:
            yield "queries", f"{event['client']} got {event['failure']} at {event['at']:.3f}"


def check_scattered_files(history: History) -> Iterator[tuple[str, str]]:
    by_seed = collections.defaultdict(list)
    for read in history.events["scattered_read"]:
        if read["failure"] and read["failure"]["error"] not in FAULT_ERRORS:
            yield "patches", f"a read failed: {read}"
        elif read["sums"] and (read["version"] is None or not read["least"] <= read["version"] <= read["most"]):
            yield "patches", f"a read found a version that the file could not have: {read}"
        elif read["sums"]:
            by_seed[read["seed"]].append(read)
    for seed, reads in by_seed.items():
        data, next_version = bytearray(content.SCATTERED_BYTES), 0
        for read in sorted(reads, key=lambda read: read["version"]):
            for version in range(next_version, next_version := read["version"] + 1):
                apply_edits(data, seed, version)
            if any(zlib.crc32(data[at : at + length]) != crc for at, length, crc in read["sums"]):
                yield "patches", f"a read did not give the bytes of its version: {read}"


def apply_edits(data: bytearray, seed: int, version: int) -> None:
    for offset, written in content.scattered_edits(seed, version):
        written = bytes(len(data) - offset) if written is None else written
        data[offset : offset + len(written)] = written


def check_unpacked_trees(history: History) -> Iterator[tuple[str, str]]:
    for event in history.events["unpacked"]:
        whole = {name: zlib.crc32(data) for name, data in content.unpacked(event["seed"]).items()}
        found, told = (event["sums"], event["lines"]), {key: value for key, value in event.items() if key != "sums"}
        may_commit, must_commit = event["code"] != 1 and not event["meant_code"], event["code"] == 0
        if not (found == (whole, 1) and may_commit or found == ({}, 0) and not must_commit):
            yield "unpacked", f"{len(event['sums'])} files of {len(whole)} are there, or have other bytes: {told}"
        # An append through a mount has read the log's size.
        if ", and then " in event["said"] and not re.search(r"conflict on \S*/log: it read that file's size,", event["said"]):
            yield "apart", f"a mounted transaction lost a conflict over a folder of its own: {told}"
        if event["code"] not in (0, 1, 3):
            yield "progress", f"`run --mount` hung or died: {told}"


def check_fast_paths_ran(history: History) -> Iterator[tuple[str, str]]:
    events = history.events
    for begun in events["fast_paths_begun"]:
        ran = dict(
            query=any(run["version"] for event in events["query"] for run in event["seen"]),
            scattered_read=any(read["version"] for read in events["scattered_read"]),
        )
        if begun["mounts"]:
            ran["watch"] = any(run["version"] for event in events["watch"] for run in event["seen"])
            ran["unpacked"] = any(event["code"] == 0 for event in events["unpacked"])
            ran["take_turns"] = any(race["name"] == "take_turns" and race["seen"] for race in events["race"])
        yield from (("harness", f"no `{kind}` saw a change") for kind, has_run in ran.items() if not has_run)
