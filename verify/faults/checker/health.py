"""Progress, repair, reclaim and staying alive."""

import bisect

from load.aftermath import is_repaired

PROGRESS_S = 30  # From healing to the next commit.
MASKED_STALL_S = 2  # Under one fault that the design hides, as docs/concepts/limits.md promises.
HUNG_READ_S = 2  # A hung read is noticed only after this, and the failover follows.
RECLAIM_S = 90  # From removing every file to empty disks.
RESIDUE_BYTES_PER_DATANODE = 2 << 20
# All but the first come only with `--harsh`. To stop is the safe answer to each.
REASONS_TO_STOP = ["corrupt bytes", "disk errors", "its folder was taken", "another filesystem's disk"]
REFUSAL_EXIT_CODE = 1  # A panic aborts.


def stalls(history):
    """Yields each episode and interlude, the longest gap between probes that overlaps it, and the wait for a probe after it."""
    probes = sorted(probe["at"] for probe in history.events["probe"])
    last_moment = max((events[-1]["at"] for events in history.events.values() if events), default=0)

    def wait_for_probe(since):
        after = bisect.bisect(probes, since)
        return (probes[after] if after < len(probes) else last_moment) - since

    def gap(start, end):
        """The probe rests during a lull."""
        return end - start - sum(max(0, min(end, it["at"]) - max(start, it["start"])) for it in history.events["lull"])

    interludes = [dict(it, kinds=[it["kind"]]) for it in history.events["interlude"]]
    for episode in history.events["episode"] + interludes:
        first, after = bisect.bisect(probes, episode["start"]), bisect.bisect(probes, episode["at"])
        times = probes[max(0, first - 1) : after + 2] + ([last_moment] if after == len(probes) else [])
        recovery = wait_for_probe(episode["at"])
        yield episode, max(map(gap, times, times[1:]), default=recovery), recovery


def _masked_stall_s(fault: str) -> float:
    return MASKED_STALL_S + HUNG_READ_S * ("hung reads" in fault or "reads hung" in fault)


def check_progress(history):
    for episode, stall, recovery in stalls(history):
        what = f"{episode['kinds']} at {episode['start']:.1f}-{episode['at']:.1f}"
        if recovery > PROGRESS_S:
            yield "progress", f"nothing was written for {recovery:.0f} s after healing {what}"
        elif episode["masked"] and stall > _masked_stall_s(what):
            yield "progress", f"writes stalled for {stall:.1f} s under the single fault {what}"
        elif episode["event"] == "interlude" and stall > PROGRESS_S:
            yield "progress", f"writes stalled for {stall:.0f} s during {what}"
    for event in history.events["first_write"]:
        if (seconds := event["at"] - event["start"]) > (_masked_stall_s(event["after"]) if event["masked"] else PROGRESS_S):
            yield "progress", f"{event['client']} could not write for {seconds:.1f} s after {event['after']}"
    for event in history.events["stuck"]:
        yield "progress", event["what"]


def check_storage(history):
    for event in history.events["unreadable"]:
        yield "durable", f"{event['path']} could not be read in full after healing"
    for event in history.events["flood"]:
        if event["missing"]:
            yield "durable", f"{event['missing']} acknowledged creates are missing from {event['path']}"
    for event in history.events["fsck"]:
        report = event["report"]
        if report and not report["replicas_agree"]:
            yield "replicas", f"the name-replicas differed at {event['at']:.1f}"
        elif event["last"] and not is_repaired(report):
            yield (
                "durable" if report and report["missing_blocks"] else "repair",
                f"fsck at {event['at']:.1f}: {str(report)[:600]}",
            )
    for event in history.events["texts"]:
        if event["kept"]:
            yield "reclaim", f"the texts of ended scripts are still in the segments {event['kept']}"
    for event in history.events["disks"]:
        if max(event["used_bytes"].values()) > RESIDUE_BYTES_PER_DATANODE:
            yield "reclaim", f"with every file removed, the disks still hold {event['used_bytes']}"


def check_deaths(history):
    """A node may stop when its disk has gone wrong, and at a failed fsync on a full disk. It may never crash."""
    for death in history.events["death"]:
        has_reason = death["excuse"] in REASONS_TO_STOP or death["excuse"] == "full disk" and "sync" in death["log"][-400:]
        if not has_reason or death["code"] != REFUSAL_EXIT_CODE:
            yield (
                "alive",
                f"{death['node']} exited with {death['code']} at {death['at']:.1f}: {death['log'][-500:]}",
            )


def check_coverage(history):
    """A run that did nothing, or broke off, proves nothing."""
    for event in history.events["harness_error"]:
        yield "harness", event["trace"]
    mounted = any(event["mounts"] for event in history.events["load"])
    for kind in ["end", "job", "fsck", "disks", "rights", "merge", "count", *(["samples"] if mounted else [])]:
        if not history.events[kind]:
            yield "harness", f"the record has no `{kind}` event"
    if history.events["rights"] and not any(event["tries"] for event in history.events["rights"]):
        yield "harness", "nobody's rights were tried"
    if history.events["census_begun"] and not history.events["census"]:
        yield "harness", "the census of the workers saw no task"
    if not history.events["episode"] + history.events["interlude"]:
        yield "harness", "the record has no fault"
    if mounted and not any(race["seen"] for race in history.events["race"]):
        yield "harness", "no race between mounts was run"
    for purpose in [
        "quick",
        "audit",
        "snapshot",
        "patch",
        "apart",
        "ledger",
        "browse",
        "commands",
        "task",
        *(["mount", "mounted"] if mounted else []),
    ]:
        if not any(txn.committed and txn.purpose == purpose for txn in history.txns.values()):
            yield "harness", f"no `{purpose}` transaction committed"
