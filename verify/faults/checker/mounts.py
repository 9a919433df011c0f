"""What docs/guides/mount.md promises of two mounts that race, and that a failover is a wait rather than an error.

Single calls on a mount, and mounted transactions, are also in the history with all other transactions.
"""

import errno
import itertools
import zlib

import content
from load.transaction import GIVE_UP_S

LEASE_S = 20
# A lease may have been renewed some seconds before a lock was asked for.
LOCK_KEPT_S = 15
# What the kernel says for a mount whose process has gone: to a new call, to one in flight, and of a mapped page.
ERRORS_OF_THE_DEAD = {errno.ENOTCONN, errno.ECONNABORTED, errno.EFAULT}
WHOLE = "".join(content.PARTS)


def check_races(history):
    judges: dict = {"grow": _grow, "replace": _replace, "remove": _remove, "usurp": _usurp, "claim": _claim}
    judges |= {"grow_sent": _grow, "grow_mapped": _grow, "trickle": _grow, "paint": _paint, "count": _count}
    judges |= {"rewrite": _replace, "hold_lock": _hold_lock, "take_turns": _take_turns}
    judges |= {"lock_beside_reader": _edition, "lock_covers_process": _edition, "rotate": _rotate}
    judges |= dict.fromkeys(["write_through", "start_afresh", "paint_beside", "seek_end"], _confirmed)
    for race in history.events["race"]:
        for seen in race["seen"]:
            if problem := judges[race["name"]](race["seed"], **seen):
                yield "mounts", f"{_describe(race)}: {problem}: {seen}"


def check_waits(history):
    """Work fails only after a long wait, or for what was done to the very mount that it used."""
    killed_at = {event["mount"]: event["at"] for event in reversed(history.events["mount_killed"])}
    expiries = [pause for pause in history.events["mount_paused"] if pause["at"] - pause["start"] >= LEASE_S]

    def is_excused(code, mounts, start, end):
        was_dead = code in ERRORS_OF_THE_DEAD and any(killed_at.get(mount, end) < end for mount in mounts)
        has_expired = any(it["mount"] in mounts and it["start"] < end and start < it["at"] for it in expiries)
        return end - start >= GIVE_UP_S or was_dead or has_expired

    for txn in history.txns.values():
        if txn.unavailable and txn.unavailable["waited_s"] < GIVE_UP_S:
            yield "waits", f"{txn} did not wait out its timeout: {txn.unavailable}"
        if txn.failure and txn.failure["error"] == "io":
            if not is_excused(txn.failure.get("errno"), [txn.failure.get("mount")], txn.start, txn.end):
                yield "waits", f"{txn} got {txn.failure}"
        elif txn.failure and txn.failure["error"] == "unreadable":
            yield "snapshots", f"{txn} got {txn.failure}"
    for race in history.events["race"]:
        for error in race["errors"]:
            if not is_excused(error["errno"], race["mounts"], error["start"], error["at"]):
                yield "waits", f"{_describe(race)}: {error}"
    swaps = [commit for commit in history.events["quiet_commit"] if commit["way"] == "swap"]
    for watch in history.events["watch"]:
        for error in watch["errors"]:
            # A folder is opened first and then listed, and another client may remove it in between.
            swapped = (swap["path"] for swap in swaps if swap["start"] < error["at"] and error["start"] < swap["at"])
            has_gone = error["op"] == "list" and error["errno"] == errno.ESTALE and error["path"] in swapped
            if not has_gone and not is_excused(error["errno"], watch["mounts"], error["start"], error["at"]):
                yield "waits", f"a look through {watch['client']} got {error}"


def _describe(race):
    return f"race `{race['name']}` in {race['folder']} at {race['start']:.1f}-{race['at']:.1f}"


def _grow(seed, least, most, size, crc):
    if size < least:
        return "a committed append was not seen"
    if size > most or crc is not None and crc != zlib.crc32(content.grown(seed)[:size]):
        return "bytes were seen that nobody had written"


def _paint(_seed, painted, read):
    if read != painted:
        return "`msync` succeeded, but the other mount read something else"


def _confirmed(_seed, confirmed, read):
    if read != confirmed:
        return "the file is not what the confirmed writes made it"


def _count(_seed, lock, least, most, found):
    if not least <= found <= most:
        return "a count under a lock went wrong"


def _take_turns(_seed: int, least: int, most: int, found: int) -> str | None:
    return None if least <= found <= most else "a descriptor that can write did not have the newest version"


def _hold_lock(_seed: int, lock: str, turns: list[dict], total: int | None) -> str | None:
    """A holder may have lost its lock only after a long wait, and then must have saved nothing."""
    holders = [turn for turn in turns if turn["saved"] or turn["ended"] - turn["asked"] < LOCK_KEPT_S]
    if any(a["got"] < b["left"] and b["got"] < a["left"] for a, b in itertools.combinations(holders, 2)):
        return "two mounts held one lock at once"
    for turn in holders:
        earlier = [other for other in turns if other["got"] < turn["got"]]
        if turn["found"] is not None and not sum(other["saved"] for other in earlier) <= turn["found"] <= len(earlier):
            return "a holder of a lock did not see what its last holder had written"
    if total not in (None, len(turns)):
        return "a count under a lock went wrong"
    return None


def _edition(seed: int, who: str, number: int, size: int, crc: int) -> str | None:
    expected = content.edition(seed, number)
    return None if (size, crc) == (len(expected), zlib.crc32(expected)) else f"{who} read the wrong version"


def _rotate(_seed: int, written: list[int], found: list[list[int]], torn: int) -> str | None:
    if torn:
        return "an append did not stay in one piece"
    return None if found == [list(range(count)) for count in written] else "the appends did not each land once, in order"


def _replace(seed, least, size, crc):
    number = size - len(content.edition(seed, 0))
    if number < 0 or crc != zlib.crc32(content.edition(seed, number)):
        return "what was read is not one whole version"
    if number < least:
        return "a file was opened after it had been replaced"


def _remove(_seed, rival, removed, taken, saved, own, kept):
    if removed != (rival == "link" or not taken):
        return "the two calls' answers fit no order"
    if not saved:
        return "a file that was removed or renamed while open could not be written"
    if own != WHOLE:
        return "a descriptor did not read what it had written"
    if taken and kept != WHOLE:
        return "`fsync` succeeded, but the file's other name lacks the bytes"


def _usurp(_seed, saved, kept):
    if kept != content.USURPER:
        return "a write reached another file"
    if saved:
        return "a writer was not told that its file had been replaced"


def _claim(_seed, won, listed):
    if sum(won) != 1 or not all(listed):
        return "a name was not taken by exactly one, for both to see"
