"""What is recorded once the faults are healed and the load has ended."""

import time

from content import GROUPS, MAIN_USER
from record import now

REPAIR_S = 180


def is_repaired(fsck):
    flaws = ["missing_blocks", "corrupt_copies", "under_replicated_blocks", "datanodes_unread"]
    return bool(fsck) and fsck["replicas_agree"] and not any(fsck[flaw] for flaw in flaws)


def await_repair(program, recorder):
    """Runs `fsck` until it finds nothing wrong, or time is up. Returns which."""
    deadline = now() + REPAIR_S
    while True:
        fsck = program.report("fsck")
        last = is_repaired(fsck) or now() > deadline
        recorder.add("fsck", report=fsck, last=last)
        if last:
            return is_repaired(fsck)
        time.sleep(0.5)


def wind_down(load):
    """Audits everything, checks the copies, and then removes everything, so that the disks should empty."""
    load.finish()
    await_repair(load.program, load.recorder)
    for schedule in load.program.report("snapshot", "schedule", "list") or []:
        load.program.run("snapshot", "schedule", "remove", schedule["name"])
    for snapshot in load.program.report("snapshot", "list") or []:
        load.program.run("snapshot", "delete", snapshot["name"])
    load.program.run("rm", "-r", load.root)
    # Replaced outputs would stay for a day. Whatever else jobs have kept must go by itself.
    for user in GROUPS:
        load.program.run("rm", "-r", f"/.pactfs/removed/{user}/replaced")
    # So would the parts of unfinished uploads, for a week.
    load.program.run("rm", "-r", f"/.pactfs/uploads/{MAIN_USER}")
    if load.scripts:
        load.scripts.hasten_checkpoint()
    load.close()
    load.recorder.add("end")
