"""Runs every check on a record, and prints what happened and what was broken."""

import collections
import gc

from checker import health
from checker.backups import check_backups
from checker.care import check_coding, check_crowds, check_maintenance
from checker.duels import check_duels
from checker.fast_paths import check_fast_paths_ran, check_quiet_trees, check_scattered_files, check_unpacked_trees
from checker.harsh import check_harsh
from checker.history import History, check_answers, check_outcomes
from checker.jobs import check_jobs
from checker.mounts import check_races, check_waits
from checker.objects import check_objects
from checker.operations import check_quotas, check_revocations, check_upgrade
from checker.order import check_transactions
from checker.pipelines import check_cores, check_pipelines
from checker.restarts import check_restarts
from checker.rights import check_merges, check_rights
from checker.scripts import check_scripts
from checker.snapshots import check_diffs, check_schedules
from checker.streams import check_streams
from checker.succession import check_namenodes
from record import read_events

PROMISES = {
    "durable": "acknowledged commits survive",
    "serializable": "transactions are strictly serializable",
    "bytes": "readers get only bytes that were written",
    "fresh": "a transaction sees every commit acknowledged before it",
    "stale": "nothing shows of a transaction that ended without committing",
    "apart": "appenders, and writers of different ranges, do not conflict",
    "jobs": "outputs appear whole and exactly once",
    "data": "a job's data folder shows one snapshot",
    "outputs": "what a command and its children leave is committed whole, from one attempt",
    "resume": "a job is resumed or joined only if nobody else has changed what it read",
    "limits": "tasks keep to their cores and their memory",
    "restarts": "a restart of a worker loses no running attempt",
    "conflicts": "a job's conflicts cost a bounded number of attempts",
    "rights": "users may do exactly what modes and owners allow",
    "mounts": "mounts see what has committed, and lose no write without saying so",
    "waits": "a failover is a wait and never an error",
    "snapshots": "a named snapshot stays readable",
    "outcome": "outcomes are true and final, and none stays in doubt",
    "quotas": "usage is exact, and exactly what fits is allowed (with --operations)",
    "revoked": "a revoked key does nothing more (with --operations)",
    "upgrade": "an upgrade is finalized only when every node has it (with --operations)",
    "streams": "a writer that is filling a block outlasts the faults of datanodes (with --streams)",
    "scripts": "a batch script is never lost, runs again only if requeued, and ends as it is said to (with --scripts)",
    "fenced": "nothing of a run commits once it shows as ended or requeued (with --scripts)",
    "atomic": "an atomic script commits exactly once, or not at all (with --scripts)",
    "coding": "a coded file outlasts any four machines (with --disks)",
    "maintenance": "a maintenance leaves each block its margin, and costs no repair (with --disks)",
    "backups": "a point is one recent snapshot, and can be restored (with --backups)",
    "schedules": "a schedule keeps its newest snapshots, and each is one recent state (with --snapshots)",
    "diff": "`snapshot diff` misses no change (with --snapshots)",
    "namenodes": "a retired namenode takes no part (with --namenodes)",
    "leases": "what a mount answers from leased folders is linearizable (with --fast-paths)",
    "queries": "so is what members answer to reads outside a transaction (with --fast-paths)",
    "patches": "a file reads as its commits left it, while their patches are folded (with --fast-paths)",
    "unpacked": "a mounted transaction's new tree and its append commit together, or not at all (with --fast-paths)",
    "objects": "an object is whole and fresh, and of its conditional writes one wins (with --gateways)",
    "links": "a link gives one version, a pinned one always the same, and a revoked one nothing (with --gateways)",
    "reclaim": "orphans leave the disks",
    "repair": "lost and corrupt copies are made again",
    "replicas": "name-replicas agree",
    "progress": "work goes on through one fault, and after healing",
    "alive": "no process dies by itself",
    "harness": "the run was complete",
}
CHECKS = [
    check_answers,
    check_outcomes,
    check_transactions,
    check_duels,
    check_jobs,
    check_pipelines,
    check_cores,
    check_restarts,
    check_rights,
    check_merges,
    check_races,
    check_waits,
    check_harsh,
    check_quotas,
    check_revocations,
    check_upgrade,
    check_streams,
    check_scripts,
    check_coding,
    check_crowds,
    check_maintenance,
    check_backups,
    check_schedules,
    check_diffs,
    check_namenodes,
    check_quiet_trees,
    check_scattered_files,
    check_unpacked_trees,
    check_fast_paths_ran,
    check_objects,
    health.check_progress,
    health.check_storage,
    health.check_deaths,
    health.check_coverage,
]
EXAMPLES_SHOWN = 4


def violations(history):
    found = collections.defaultdict(list)
    for check in CHECKS:
        for promise, problem in check(history):
            found[promise].append(problem)
    return dict(found)


def check_and_print(folder):
    """Returns the exit code."""
    gc.disable()  # Millions of objects, and no garbage among them.
    history = History(read_events(folder))
    _print_stalls(history)
    _print_totals(history)
    found = violations(history)
    print()
    for promise, meaning in PROMISES.items():
        problems = found.get(promise, [])
        print(
            f"{'BROKEN' if problems else 'held':6} {promise}: {meaning}"
            + (f" ({len(problems)} times)" if problems else "")
        )
        for problem in problems[:EXAMPLES_SHOWN]:
            print(f"         {problem[:1500]}")
    print(f"faults: {len(PROMISES) - len(found)} passed, {len(found)} failed")
    return 1 if found else 0


def _print_stalls(history):
    rows = collections.defaultdict(list)
    for episode, stall, recovery in health.stalls(history):
        rows[episode["kinds"][0] if len(episode["kinds"]) == 1 else "several at once"].append((stall, recovery))
    print(f"{'fault':56} episodes  longest stall  of it after healing")
    for kind, figures in sorted(rows.items()):
        stall, recovery = map(max, zip(*figures))
        print(f"{kind:56} {len(figures):8} {stall:12.2f} s {recovery:18.2f} s")


def _print_totals(history):
    def tally(words):
        return ", ".join(f"{count} {word}" for word, count in collections.Counter(words).most_common()) or "none"

    txns, episodes = history.txns.values(), history.events["episode"]
    minutes = (episodes[-1]["at"] - episodes[0]["start"]) / 60 if episodes else 0
    print(f"\n{sum(len(episode['kinds']) for episode in episodes)} faults in {minutes:.1f} minutes")
    print(f"{len(txns)} transactions: {tally(txn.result for txn in txns)}")
    print(f"errors inside them: {tally(txn.failure['error'] for txn in txns if txn.failure)}")
    fates = {True: "committed", False: "aborted", None: "never seen"}
    print(f"of the unknown: {tally(fates[txn.committed] for txn in txns if txn.result == 'unknown')}")
    print(f"sleepers: {tally(t.failure['error'] if t.failure else t.result for t in txns if t.purpose == 'sleeper')}")
    print(f"jobs: {tally(job['state'] for job in history.events['job'])}")
    events = history.events
    print(f"of them fickle: {tally(job['state'] for job in events['job'] if job.get('fickle'))}")
    print(f"pipelines: {tally(job['plan'] + ' ' + job['status']['state'] for job in events['samples'])}")
    oddities = ["count", "lose", "clash", "crowd", "hog", "substitute"]
    print(f"oddities: {tally(kind for kind in oddities for _ in events[kind])}")
    print(f"tries of rights: {tally(it['error'] or 'allowed' for event in events['rights'] for it in event['tries'])}")
    print(f"makers of parents: {tally(error or 'committed' for event in events['merge'] for error in event['errors'])}")
    loads = [sum(cores for _, cores in event["attempts"].values()) for event in events["census"]]
    print(f"busy workers seen: {tally(f'with {cores} cores taken' for cores in loads)}")
    print(f"interludes: {tally(event['kind'] for event in events['interlude'])}")
    for event in events["first_write"]:
        print(f"    {event['at'] - event['start']:.2f} s to a write after {event['after']}")
    print(f"through mounts: {tally(f'{t.purpose} {t.result}' for t in txns if t.purpose in ('mount', 'mounted'))}")
    print(f"races between mounts: {tally(race['name'] for race in history.events['race'])}")
    patches = [txn for txn in txns if any(op["op"] == "patch" for op in txn.ops)]
    print(f"patches of tables: {tally(f'{txn.purpose} {txn.result}' for txn in patches)}")
    ledgers = [txn for txn in txns if txn.ops and "/ledgers/" in txn.ops[0].get("path", "")]
    reads = sum(op["op"] == "cells" for txn in ledgers for op in txn.ops)
    print(f"on ledgers, with {reads} reads: {tally(f'{txn.purpose} {txn.result}' for txn in ledgers)}")
    print(
        f"through Python: {tally(txn.result for txn in txns if txn.client == 'python' and txn.purpose not in ('run', 'mounted'))}"
    )
    floods = history.events["flood"]
    print(f"floods: {len(floods)}, with {sum(flood['acknowledged'] for flood in floods)} creates acknowledged")
    print("duels: " + tally(" ".join([it["field"], *sorted(map(str, it["results"].values()))]) for it in events["duel"]))
    print(f"named snapshots: {tally(txn.result for txn in txns if txn.purpose == 'snapshot')}")
    print(f"files at a quota: {tally(it['error'] or 'made' for event in events['quota'] for it in event['tries'])}")
    print(f"jobs of revoked users: {tally(event['job'] for event in events['revocation'])}")
    print(f"tries of revoked keys: {tally('revoked' if 'revoked' in it['said'] else 'other' for it in events['revoked_key'])}")
    print("streams: " + tally(f"{it['way']} {'failed' if it['code'] != 0 else 'stored'}" for it in events["stream"]))
    scripts = {look["path"]: look for look in events["script_look"]}.values()
    print(f"scripts: {tally(it['state'] + ' after a requeue' * bool(it['restarts']) for it in scripts)}")
    print(f"reads of coded files: {tally(it['error'] or 'answered' for it in events['coded_read'] if it['coded'])}")
    print(f"reads in crowds: {tally('answered' if it['code'] == 0 else 'failed' for it in events['crowd_read'])}")
    print(f"maintenances: {tally('refused' if it['code'] else 'granted' for it in events['maintenance'])}")
    print(f"backups: {tally(it['command'] + ' ' + it['end'] for it in events['backup'])}")
    print(f"scheduled snapshots read: {len(events['scheduled_tree'])}; diffs: {len(events['diff'])}")
    print(f"changes of namenodes: {tally(it['words'][0] + ' gave ' + str(it['code']) for it in events['node_command'])}")
    looks = {kind: sum(run["looks"] for it in events[kind] for run in it["seen"]) for kind in ["watch", "query"]}
    print(f"quiet trees: {looks['watch']} looks through mounts, {looks['query']} queries, {len(events['quiet_commit'])} commits")
    print(f"reads of scattered files: {len(events['scattered_read'])}")
    print(f"unpacked trees: {tally('gave ' + str(it['code']) for it in events['unpacked'])}")
    print(f"writes of objects: {tally(it['way'] + ' ' + it['result'] for it in events['object_write'])}")
    answers = (f"{'pinned link' if it.get('made') else it['way']} {it['status']}" for it in events["object_read"])
    print(f"reads of objects: {tally(answers)}")
    print(f"faults of gateways: {tally(it['kind'] for it in events['gateway_fault'])}")
    print(f"excused stops: {tally(death['excuse'] for death in history.events['death'] if death['excuse'])}")
    for event in history.events["not_run"]:
        print(f"faults that this machine could not do: {', '.join(event['kinds']) or 'none'}")
