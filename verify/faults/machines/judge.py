"""Judges the recorders' files against each promise, and reads nothing else. Exits 0 only if all held and every path was taken."""

import argparse
import bisect
import collections
import dataclasses
import graphlib
import itertools
import json
import lzma
import math
import sys
import zlib
from pathlib import Path

from machines.layout import GUEST, JOB_KEYS, JOB_TASKS, OWNER

PROMISES = "durable serializable fresh whole stale bytes conditions rights jobs outcome alive record".split()
BREACHES_SHOWN = 8
# A commit that overwrites this many separate ranges of a file is stored as a patch.
PATCH_RANGES_MIN = 4


def read_record(folder):
    """Gives the events by kind. A line that a kill has cut short is left out."""
    record = collections.defaultdict(list)
    for path in sorted(folder.rglob("*.jsonl*")):
        data = lzma.decompress(path.read_bytes()) if path.suffix == ".xz" else path.read_bytes()
        for event in map(json.loads, data.split(b"\n")[:-1]):
            record[event["event"]].append(event)
    return record


@dataclasses.dataclass(eq=False, slots=True)
class Txn:
    id: str
    via: str
    start: float
    read_end: float
    reads: list
    writes: list
    result: str = "unknown"
    refusal: object = None
    # When its client learnt the result.
    told: float = math.inf

    def __str__(self):
        return f"{self.id} ({self.via}, begun at {self.start}, {self.result} at {self.told})"


class Timeline:
    """The highest version among facts (time, version, witness) that came before a given time."""

    def __init__(self, facts):
        facts = sorted(facts, key=lambda fact: fact[0])
        self._times = [fact[0] for fact in facts]
        self._highest = [(0, None), *itertools.accumulate((fact[1:] for fact in facts), lambda a, b: b if b[0] > a[0] else a)]

    def before(self, time):
        return self._highest[bisect.bisect_left(self._times, time)]


def family(key):
    return key.split("/")[0]


class Judge:
    def __init__(self, record):
        self.record, self.breaches = record, collections.defaultdict(list)
        self.txns = {e["id"]: Txn(e["id"], e["via"], e["start"], e["end"], e["reads"], e["writes"]) for e in record["txn"]}
        for event in record["result"]:
            txn = self.txns[event["id"]]
            if event["result"] != "unknown":
                txn.result, txn.refusal, txn.told = event["result"], event.get("kind"), event["end"]
        # Of each (key, version): those that tried to write it, and the one that did.
        self.attempts, self.writer = collections.defaultdict(list), {}
        self.find_writers()
        self.check_last_versions()
        self.check_real_time()
        self.check_cycles()
        self.check_jobs()
        self.check_the_rest()

    def breach(self, promise, what):
        self.breaches[promise].append(what)

    def took_effect(self, txn, key):
        if txn.result == "failed":
            self.breach("outcome" if txn.refusal == "outcome" else "stale", f"{key} shows the write of {txn}")
        txn.result = "committed"

    def find_writers(self):
        """The last reading of a list gives the order of its appends. Every other write names its version."""
        sums, placed = {}, {}
        for event in self.record["list"]:
            key, total = event["key"], 0
            for version, token in enumerate(event["tokens"], 1):
                total = sums[key, version] = zlib.crc32(f"{token}\n".encode(), total)
                if token not in self.txns or [key, None] not in self.txns[token].writes:
                    self.breach("bytes", f"{key} holds {token}, which nobody appended to it")
                elif placed.setdefault((key, token), version) != version:
                    self.breach("serializable", f"{key} holds {token} twice")
                else:
                    self.took_effect(self.txns[token], key)
        for txn in self.txns.values():
            txn.writes = [(key, version or placed.get((key, txn.id), math.inf)) for key, version in txn.writes]
            for write in txn.writes:
                self.attempts[write].append(txn)
        for txn in self.txns.values():
            for key, version, mark in txn.reads:
                if family(key) == "lists":
                    if mark != sums.get((key, version), 0):
                        self.breach("durable", f"{txn} read {version} lines of {key}, with which it does not begin in the end")
                elif mark and self.txns.get(mark) in self.attempts.get((key, version), ()):
                    self.took_effect(self.txns[mark], key)
                elif mark:
                    self.breach("bytes", f"{txn} read version {version} of {key} by {mark}, who never wrote that")
        for txn in self.txns.values():
            for key, version in txn.writes if txn.result == "committed" else ():
                if version < math.inf and (rival := self.writer.setdefault((key, version), txn)) is not txn:
                    promise = "conditions" if family(key) == "objects" else "serializable"
                    self.breach(promise, f"version {version} of {key} was written by both {rival} and {txn}")

    def check_last_versions(self):
        last = {key: version for txn in self.txns.values() if txn.via == "last" for key, version, _ in txn.reads}
        for txn in self.txns.values():
            for key, version in txn.writes if txn.result == "committed" else ():
                if version > last.get(key, 0):
                    self.breach("durable" if txn.told < math.inf else "whole", f"in the end {key} lacks the write of {txn}")
        found = {event["folder"]: event["found"] for event in self.record["flooded"]}
        for event in self.record["flood"]:
            if lost := event["made"] & ~found.get(event["folder"], 0):
                self.breach("durable", f"in the end /flood/{event['folder']} lacks {lost.bit_count()} files")

    def check_real_time(self):
        """A read gives at least the version that anybody knew before it began, and none that was yet to be written."""
        reads = [(key, version, txn.start, txn.read_end, txn) for txn in self.txns.values() for key, version, _ in txn.reads]
        boards = [look for look in self.record["look"] if family(look["key"]) == "boards"]
        reads += [(look["key"], look["answer"], look["start"], look["end"], look) for look in boards]
        facts, tries = collections.defaultdict(list), collections.defaultdict(list)
        for key, version, _, end, reader in reads:
            facts[key].append((end, version, reader))
        for (key, version), attempts in self.attempts.items():
            facts[key] += [(txn.told, version, txn) for txn in attempts if txn.result == "committed" and version < math.inf]
            tries[key] += [(txn.start, version, txn) for txn in attempts if txn.result != "failed"]
        known = collections.defaultdict(lambda: Timeline([]), {key: Timeline(each) for key, each in facts.items()})
        begun = collections.defaultdict(lambda: Timeline([]), {key: Timeline(each) for key, each in tries.items()})
        for key, version, start, end, reader in reads:
            newest, witness = known[key].before(start)
            if version < newest:
                self.breach("fresh", f"{reader} gave version {version} of {key}, after {witness} had {newest}")
            if version and not any(it.result != "failed" and it.start <= end for it in self.attempts.get((key, version), ())):
                self.breach("stale", f"{reader} gave version {version} of {key}, which nobody can have committed by then")
        # One thread's calls are in order whatever the clock's error. They ask about different files of one transaction.
        previous = {}
        for look in boards:
            if look["answer"] < previous.get((look["lane"], look["key"]), 0):
                self.breach("whole", f"{look} followed a newer answer to the same thread")
            previous[look["lane"], look["key"]] = look["answer"]
        for txn in self.txns.values():
            if txn.refusal == 412 and begun[txn.writes[0][0]].before(txn.told)[0] < txn.writes[0][1]:
                self.breach("conditions", f"{txn} was refused though its condition held")
        self.check_gates(known, begun)

    def check_gates(self, known, begun):
        self.sure_tries = collections.Counter()
        for look in self.record["look"]:
            if family(look["key"]) == "gates":
                oldest, newest = known[look["key"]].before(look["start"])[0], begun[look["key"]].before(look["end"])[0]
                if look["user"] == GUEST and oldest < newest:
                    continue
                may = oldest % 2 == 1 if look["user"] == GUEST else look["user"] == OWNER
                self.sure_tries[look["via"], look["user"], may] += 1
                if look["answer"] != may:
                    self.breach("rights", f"{look} is wrong at version {oldest} of the ACL")

    def check_cycles(self):
        """Strict serializability: no cycle of write-write, write-read, read-write and real-time dependencies.

        One that failed counts as having only read. Real time is a chain of moments, one for each end.
        """
        ends = {txn: txn.told if txn.result == "committed" else txn.read_end for txn in self.txns.values()}
        moments = sorted(set(ends.values()))
        graph = graphlib.TopologicalSorter({moment: [moment - 1] for moment in range(1, len(moments))})

        def order(earlier, later):
            if earlier is not None and later is not None and earlier is not later:
                graph.add(later, earlier)

        for txn, end in ends.items():
            order(txn, bisect.bisect_left(moments, end))
            if passed := bisect.bisect_left(moments, txn.start):
                order(passed - 1, txn)
            for key, version, _ in txn.reads:
                order(self.writer.get((key, version)), txn)
                order(txn, self.writer.get((key, version + 1)))
        for (key, version), txn in self.writer.items():
            order(self.writer.get((key, version - 1)), txn)
        try:
            graph.prepare()
        except graphlib.CycleError as error:
            self.breach("serializable", "a cycle: " + ", ".join(str(it) for it in error.args[1] if isinstance(it, Txn))[:2000])

    def check_jobs(self):
        last = {event["job"]: event for event in self.record["job"] if "status" in event}
        for event in self.record["submitted"]:
            if (state := last.get(event["job"], {}).get("status", {}).get("state")) != "published":
                self.breach("jobs", f"{event['job']} was acknowledged, and in the end its state is {state}")
        for event in self.record["job"]:
            name, output, marks = event["job"], event["output"], event["effects"]
            tasks = sorted(int(mark.split("-")[0]) for mark in marks)
            if len(tasks) != len(set(tasks)):
                self.breach("jobs", f"a task of {name} has committed twice: {sorted(marks)}")
            if "status" in event and (output is not None) != (event["status"]["state"] == "published"):
                self.breach("jobs", f"{name} is {event['status']['state']}, and its output is {output}")
            if output is not None:
                expected = sorted(f"{key + 1}\t{mark}" for key in range(JOB_KEYS) for mark in marks)
                if tasks != list(range(JOB_TASKS)) or sorted(output) != expected:
                    self.breach("jobs", f"the output of {name} is not that of one committed attempt of each task")
                if output != last.get(name, {}).get("output"):
                    self.breach("jobs", f"the output of {name} has changed")

    def check_the_rest(self):
        record = self.record
        for event in record["wrong"]:
            self.breach(event["promise"], event["what"])
        for event in record["revoked"]:
            if event["status"] == 200:
                self.breach("rights", f"link {event['link']} worked after its revocation")
        for event in record["error"]:
            if event["work"] == "last":
                self.breach("durable", f"the last reading failed: {event['what']}")
            elif event["kind"] in ("corrupt", "not_found", "denied", 2, 13, 404):
                self.breach("bytes", f"{event['work']} needed what is always there, and got {event['what']}")
        if [event["healthy"] for event in record["fsck"]] != [True]:
            self.breach("durable", f"fsck gave {record['fsck']}")
        for event in record["void"]:
            self.breach("record", event["what"])
        if unread := set(range(1, record["life"][0]["machines"] + 1)) - {event["machine"] for event in record["done"]}:
            self.breach("record", f"these machines did not finish the last reading: {sorted(unread)}")

    def counts(self):
        """What was done. The names of paths that must have been taken begin with a star."""
        record, counts = self.record, collections.Counter()
        for txn in self.txns.values():
            if keys := [key for key, *_ in txn.writes or txn.reads]:
                result = txn.result + (f" ({txn.refusal})" if txn.refusal else "") if txn.writes else "read"
                counts[f"{family(keys[0])}, {txn.via}: {result}"] += 1
        for look in record["look"]:
            counts.update({f"{family(look['key'])}, {look['via']}: {call}": count for call, count in look["calls"].items()})
        for (via, user, may), count in self.sure_tries.items():
            counts[f"gates, {via}: recorded tries in which {user} had to be {'let in' if may else 'kept out'}"] = count
        counts.update(f"errors, {event['work']}: {event['kind']}" for event in record["error"])
        audit = collections.Counter(record["audit"][0]["counts"] if record["audit"] else {})
        counts.update({f"audit: {name}": count for name, count in audit.items()})
        jobs = [event["status"] for event in record["job"] if "status" in event]
        for name in "failed_attempts", "interrupted_attempts", "recomputed_maps", "duplicate_attempts":
            counts[f"jobs: {name}"] = sum(status.get("counters", {}).get(name, 0) for status in jobs)
        committed = [txn for txn in self.txns.values() if txn.result == "committed"]
        since = record["audit"][0]["since"] if record["audit"] else math.inf
        opens = sum(it["calls"].get("open", 0) for it in record["look"] if family(it["key"]) == "boards" and it["start"] > since)
        statuses = [event for event in record["status"] if event["reign"]]
        return {
            **counts,
            "audit: opens of boards' files in the same time": opens,
            "lives of recorders": len(record["life"]) - len(record["done"]),
            "reigns seen": len({event["reign"] for event in statuses}),
            "floods: files acknowledged": sum(event["made"].bit_count() for event in record["flood"]),
            "* opens that mounts answered from leased folders": opens - audit["reads of boards' files that reached a namenode"],
            "* refused queries that members answered": audit["inspect lines of members"],
            "* reads that members located": audit["read lines of members"],
            "* commits that are patches": sum(len(txn.writes) >= PATCH_RANGES_MIN for txn in committed),
            "* blocks seen that hold folded patches": len({block for event in record["folds"] for block in event["blocks"]}),
            "* reads of a new file that a datanode with no copy passed on": sum(event["relayed"] for event in record["crowd"]),
            "* withdrawals of an ACL": sum(family(key) == "gates" and version % 2 == 0 for key, version in self.writer),
            "* conditional writes that lost": sum(txn.refusal == 412 for txn in self.txns.values()),
            "* links refused after their revocation": sum(event["status"] in range(400, 500) for event in record["revoked"]),
            "* jobs published": sum(status["state"] == "published" for status in jobs),
        }

    def pauses(self):
        """The spells of over 2 s in which no machine had a commit acknowledged, by the wall clock of the first."""
        told = sorted(txn.told for txn in self.txns.values() if txn.result == "committed" and not txn.refusal)
        offset = self.record["life"][0]["wall"] - self.record["life"][0]["end"]
        return [(round(a + offset), round(b - a, 1)) for a, b in itertools.pairwise(told) if 2 < b - a < math.inf]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path, help="a folder that has every machine's files, at any depth")
    judge = Judge(read_record(parser.parse_args().record))
    counts = judge.counts()
    for name, count in sorted(counts.items()):
        print(f"{count:>12,}  {name}")
        if name.startswith("*") and count <= 0:
            judge.breach("record", f"it has no {name[2:]}")
    print("\nno commit from (Unix time, for seconds):", *judge.pauses(), "\n")
    for promise in PROMISES:
        breaches = judge.breaches.get(promise, [])
        print(f"{promise:<13} {f'BROKEN {len(breaches)} times' if breaches else 'held'}")
        for what in breaches[:BREACHES_SHOWN]:
            print(f"    {what}")
    return bool(judge.breaches)


if __name__ == "__main__":
    sys.exit(main())
