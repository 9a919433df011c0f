"""The last reading, once the faults are over and no client writes. Each machine reads a share of all that there is."""

import collections
import json
import subprocess
import time

from machines import layout
from machines.doors import Refused
from machines.load import ENDED, job_files

JOB_PATIENCE_SECONDS = 150
# The audit log has no room for a whole run.
AUDIT_SECONDS = 180


def read_all(machine):
    batch = machine.batch

    def share(folder):
        names = batch.call("list", path=f"/check/{folder}")["names"]
        return [f"{folder}/{name}" for name in names[machine.number - 1 :: machine.options.machines]]

    def note(read, key):
        with machine.noting_errors("last"):
            start = machine.clock.earliest()
            machine.note_reads("last", start, read(key))

    def read_list(key):
        data = batch.read(f"/check/{key}")
        machine.add("list", key=key, tokens=data.decode().split())
        return [layout.parse_list(key, data)]

    def read_table(key):
        table = int(key.split("/")[1])
        return layout.parse_cells(table, 0, len(layout.blank_table(table)), machine.output("cat", f"/check/{key}"))

    readers = {
        "lists": read_list,
        "tables": read_table,
        "boards": lambda key: [[key, layout.parse_board_file(batch.read(f"/check/{key}/file")), None]],
        "gates": lambda key: [[key, int(batch.read(f"/check/gate-versions/{key.split('/')[1]}")), None]],
        "objects": lambda key: [layout.parse_blob(key, machine.output("cat", f"/check/{key}"))],
        "crowds": lambda key: [layout.parse_blob(key, machine.output("cat", f"/check/{key}"))],
    }
    if machine.number == 2:
        count_audit_lines(machine)
    ask_outcomes(machine)
    for folder, read in readers.items():
        for key in share(folder):
            note(read, key)
    for name in batch.call("list", path=f"/flood/{machine.number}")["names"]:
        names = batch.call("list", path=f"/flood/{machine.number}/{name}")["names"]
        machine.add("flooded", folder=f"{machine.number}/{name}", found=sum(1 << int(name) for name in names))
    for key in share("jobs"):
        read_job(machine, key.split("/")[1])
    if machine.number == 1:
        machine.add("fsck", **json.loads(machine.run("fsck", "--json", user="client").stdout))
    machine.add("done", machine=machine.number)


def ask_outcomes(machine):
    unsettled = {}
    for path in machine.earlier_records:
        for event in map(json.loads, path.read_text().split("\n")[:-1]):
            if event.get("txid"):
                unsettled[event["id"]] = event["txid"]
            elif event["event"] == "result" and event["result"] != "unknown":
                unsettled.pop(event["id"], None)
    for token, txid in unsettled.items():
        with machine.noting_errors("last"):
            machine.ask_outcome(token, txid)


def read_job(machine, name):
    deadline = time.monotonic() + JOB_PATIENCE_SECONDS
    while True:
        try:
            status = json.loads(machine.output("job", "status", "--json", name))
        except Refused as refusal:
            status = {"state": "not known", "error": str(refusal)}
        if status["state"] in (*ENDED, "not known") or time.monotonic() > deadline:
            return machine.add("job", job=name, status=status, **job_files(machine.batch, name))
        time.sleep(1)


def count_audit_lines(machine):
    """Only a coordinator records changes. So a namenode answered as a member if another recorded those before and after."""
    command = ["pactfs", *machine.words("client"), "audit", "--json", "--path", "/check", "--since", f"{AUDIT_SECONDS}s"]
    since = machine.clock.latest() - AUDIT_SECONDS
    counts, between, coordinator = collections.Counter(), [], None
    with subprocess.Popen(command, stdout=subprocess.PIPE) as audit:
        for line in map(json.loads, audit.stdout):
            if line["action"] in ("read", "inspect"):
                between.append(line)
                if line["action"] == "read" and line["path"].startswith("/check/boards/") and "detail" not in line:
                    counts["reads of boards' files that reached a namenode"] += 1
            elif line["action"] == "gap":
                counts["gaps"] += 1
            elif line["action"] == "write" and line.get("outcome") == "done":
                if line["namenode"] == coordinator:
                    counts.update(f"{it['action']} lines of members" for it in between if it["namenode"] != coordinator)
                between, coordinator = [], line["namenode"]
    machine.add("audit", since=since, counts=counts)
