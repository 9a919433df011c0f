"""A record in memory, and the fate of each transaction in it."""

import collections
import math
from dataclasses import dataclass

import content

WRITES = {"append", "create", "move", "write", "truncate", "clone", "patch", "arrange"}
# What a fault may do to any request. Any other error that a workload did not expect is a wrong answer.
FAULT_ERRORS = {"conflict", "expired", "no_space", "unavailable", "unknown", "corrupt", "gone"}
JUDGED_AS_WAITS = {"io", "unreadable"}
OUTCOME_KEPT_S = 3600
# These read nothing that any workload changes.
BLIND_REQUESTS = {"begin", "append", "write", "flush", "commit"}


@dataclass(eq=False, slots=True)
class Txn:
    number: int
    txid: str
    client: str
    purpose: str
    start: float
    end: float  # When its client heard the result.
    result: str
    ops: list  # Those that were answered without an error.
    failure: dict
    sent: list  # Every kind of request that it made, also those that `ops` leaves out.
    unavailable: dict | None  # The first request that got this error.
    committed: bool = None  # None if nobody could tell.
    acknowledged: float = math.inf  # When anyone first heard that it had committed.

    @property
    def writes(self):
        return any(op["op"] in WRITES for op in self.ops)

    def __str__(self):
        return f"T{self.number} ({self.purpose}, txid {self.txid}, {self.result}, {self.start:.3f}-{self.end:.3f})"


class History:
    def __init__(self, events):
        self.txns = {}
        self.events = collections.defaultdict(list)
        for event in events:
            if event["event"] == "txn":
                self._add(event)
            else:
                self.events[event["event"]].append(event)
        self.answers = collections.defaultdict(list)
        for answer in self.events["outcome"]:
            self.answers[answer["txid"]].append(answer)
        self._decide_fates()

    def _add(self, event):
        ops = event["ops"]
        failure = ops.pop() if ops and "error" in ops[-1] else None
        fields = (event[name] for name in ["number", "txid", "client", "purpose", "start", "at", "result"])
        requests = event.get("sent", []), event.get("unavailable")
        self.txns[event["number"]] = Txn(*fields, ops, failure, *requests)  # type: ignore[call-arg]

    def _decide_fates(self):
        for txn in self.txns.values():
            if txn.result != "unknown":
                txn.committed = txn.result == "committed"
                txn.acknowledged = txn.end if txn.committed else math.inf
            for answer in self.answers.get(txn.txid, []):
                if txn.committed is None and answer["state"] in ("committed", "aborted"):
                    txn.committed = answer["state"] == "committed"
                if txn.committed and answer["state"] == "committed":
                    txn.acknowledged = min(txn.acknowledged, answer["at"])
        # A client that is killed may take its transaction's id with it. Then only what it changed can tell.
        ops = [op for txn in self.txns.values() for op in txn.ops]
        seen = {token for op in ops for token in op.get("tokens") or []}
        seen |= {int(place.rpartition(".")[2]) for op in ops for place in op.get("found", [])}
        for txn in self.txns.values():
            seen |= {
                token for op in txn.ops for token in op.get("held") or [] if content.writer_of(token) != txn.number
            }
        for number in map(content.writer_of, seen):
            if (txn := self.txns.get(number)) and txn.committed is None and not txn.txid:
                txn.committed = True


def check_answers(history):
    """Requests fail only in ways that a fault explains, and only a transaction that both reads and writes can conflict."""
    for txn in history.txns.values():
        if txn.failure and txn.failure["error"] not in FAULT_ERRORS | JUDGED_AS_WAITS:
            yield "progress" if txn.failure["error"] == "hung" else "serializable", f"{txn} got {txn.failure}"
        if txn.result == "conflict" and not txn.writes:
            yield "serializable", f"{txn} only read, yet lost a conflict"
        if _is_blind(txn) and "conflict" in (txn.result, txn.failure and txn.failure["error"]):
            yield "apart", f"{txn} lost a conflict, though it read nothing: {txn.ops}"
        if txn.purpose == "apart" and "conflict" in (txn.result, txn.failure and txn.failure["error"]):
            yield "apart", f"{txn} lost a conflict, though nobody else writes what it read: {txn.ops}"


def _is_blind(txn: Txn) -> bool:
    """On a mount the kernel reads the size of each file that it opens. A ledger's path is read too, and ledgers are swapped."""
    has_fixed_paths = not any("/ledgers/" in op.get("path", "") for op in txn.ops)
    return bool(txn.sent) and set(txn.sent) <= BLIND_REQUESTS and txn.purpose != "mounted" and has_fixed_paths


def check_outcomes(history):
    """`outcome` agrees with what the committer heard, never changes its mind, and leaves nothing in doubt."""
    for txn in history.txns.values():
        answers = history.answers.get(txn.txid, [])
        if not (txn.writes and txn.txid):
            # One that only read may be forgotten at once, but nothing untrue may be said of it.
            for answer in answers if txn.result == "committed" else []:
                if answer["state"] == "aborted" or answer["state"] == "open" and answer["start"] > txn.end:
                    yield "outcome", f"{txn} only read, and `outcome` said {answer['state']} at {answer['at']:.3f}"
            continue
        truth = "committed" if txn.committed else "aborted"
        settled = min([txn.acknowledged, *(answer["at"] for answer in answers if answer["state"] == truth)])
        if txn.committed is None:
            yield "outcome", f"{txn} was never resolved"
        for answer in answers:
            if answer["state"] in ("committed", "aborted") and answer["state"] != truth:
                promise = "stale" if txn.committed and answer["at"] < txn.acknowledged else "outcome"
                yield promise, f"{txn} {truth}, but `outcome` said {answer['state']} at {answer['at']:.3f}"
            elif answer["state"] == "open" and answer["start"] > settled:
                yield "outcome", f"{txn} had {truth} by {settled:.3f}, but was open again at {answer['start']:.3f}"
            elif answer["error"] == "unknown" and txn.committed and answer["at"] < txn.start + OUTCOME_KEPT_S:
                yield "outcome", f"{txn} was forgotten at {answer['at']:.3f}, within the hour"
