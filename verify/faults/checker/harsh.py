"""Judges what only `--harsh` records. Its lost files, stalls and races are judged with all the others."""

from checker.history import FAULT_ERRORS


def check_harsh(history):
    events = history.events
    for event in events["trespass"]:
        if event["changed"]:
            yield "durable", f"{event['node']} changed {event['changed'][:5]} on {event['where']} at {event['at']:.1f}"
    for event in events["recount"]:
        if event["error"] not in FAULT_ERRORS and event["names"] != event["made"]:
            yield "durable", f"a store with stale pages gave a wrong listing: {event}"
    for event in events["spread"]:
        if not event["racks"] or any(len(racks) < 2 for racks in event["racks"]):
            yield "repair", f"after `wait-safe`, the blocks of {event['path']} are in the racks {event['racks']}"
    for event in events["look_back"]:
        before, after = event["before"], event["after"]
        if before and after and before != after:
            names = sorted(name for name in before.keys() | after if before.get(name) != after.get(name))
            yield "snapshots", f"in {event['path']} it showed {before.get(names[0])}, and later {after.get(names[0])}"
    for event in events["resubmit"]:
        if event["status"]["state"] != "published":
            yield "jobs", f"a sound job in {event['path']} was not published: {event['status']}"
        elif event["again"]["code"] == 0:
            yield "resume", f"{event['path']} was joined though it was stale ({event['how']}): {event['again']}"
    for event in events["move_in"]:
        if not event["survived"]:
            yield "durable", f"a job that failed took an older file from {event['path']} with it"
