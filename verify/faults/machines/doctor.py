"""Shows that the judge finds each kind of breach: it plants them in a clean record, one at a time. Exits 0 if all were found."""

import argparse
import multiprocessing
import sys
import zlib
from pathlib import Path

from machines.judge import Judge, family, read_record
from machines.layout import GUEST, STRANGER

PLANTS = []


def plant(promise):
    return lambda change: PLANTS.append((promise, change))


def middle(events):
    events = list(events)
    return events[len(events) // 2]


def acknowledged(judge, kind):
    txns = judge.txns.values()
    return [txn for txn in txns if txn.result == "committed" and txn.told < 1e18 and family(txn.writes[0][0]) == kind]


def add_txn(record, name, start, reads, writes=(), end=None):
    end = end or start + 0.001
    record["txn"].append({"id": name, "via": "batch", "start": start, "end": end, "reads": reads, "writes": list(writes)})
    if writes:
        record["result"].append({"id": name, "result": "committed", "end": end})


def add_look(record, key, answer, start, end, user=None):
    record["look"].append(dict(via="mount", lane="planted", key=key, user=user, answer=answer, start=start, end=end))


def last_read(record, key):
    return next(read for event in record["txn"] if event["via"] == "last" for read in event["reads"] if read[0] == key)


def second_winner(record, txn):
    add_txn(record, "planted", txn.start, txn.reads, txn.writes, txn.told)


@plant("durable")
def an_acknowledged_append_is_lost(record, _):
    add_txn(record, "planted", 1, [], [[middle(record["list"])["key"], None]])


@plant("durable")
def a_fold_drops_a_patch(record, judge):
    last_read(record, middle(acknowledged(judge, "tables")).writes[0][0])[1:] = 0, None


@plant("durable")
def an_acknowledged_file_is_lost(record, _):
    folder = middle(event for event in record["flood"] if event["made"])["folder"]
    next(event for event in record["flooded"] if event["folder"] == folder)["found"] = 0


@plant("durable")
def history_splits(record, _):
    add_txn(record, "planted", 1e9, [[middle(it for it in record["list"] if it["tokens"])["key"], 1, zlib.crc32(b"other\n")]])


@plant("serializable")
def an_update_is_lost(record, judge):
    second_winner(record, middle(acknowledged(judge, "tables")))


@plant("serializable")
def two_transactions_skew_their_writes(record, _):
    for mine, other in ("tables/a", "tables/b"), ("tables/b", "tables/a"):
        add_txn(record, mine, 1, [[mine, 0, None], [other, 0, None]], [[mine, 1]])


@plant("serializable")
def a_reader_sees_half_of_a_patch(record, judge):
    txn = middle(txn for txn in acknowledged(judge, "tables") if len(txn.writes) > 1)
    old = next(read for read in txn.reads if read[0] == txn.writes[1][0])
    add_txn(record, "planted", txn.start, [[*txn.writes[0], txn.id], old], end=txn.told)


@plant("fresh")
def a_mount_or_a_member_answers_from_the_past(record, judge):
    txn = middle(acknowledged(judge, "boards"))
    add_look(record, txn.writes[0][0], txn.writes[0][1] - 1, txn.told + 0.001, txn.told + 0.002)


@plant("fresh")
def a_new_file_is_missed(record, judge):
    txn = middle(acknowledged(judge, "crowds"))
    add_txn(record, "planted", txn.told + 0.001, [[txn.writes[0][0], 0, None]])


@plant("whole")
def a_mount_shows_one_folder_new_and_then_another_old(record, judge):
    txn = middle(acknowledged(judge, "boards"))
    for answer in txn.writes[0][1], txn.writes[0][1] - 1:
        add_look(record, txn.writes[0][0], answer, txn.start, txn.told)


@plant("stale")
def a_refused_put_shows(record, judge):
    txn = middle(txn for txn in judge.txns.values() if txn.refusal == 412)
    add_txn(record, "planted", txn.start, [[*txn.writes[0], txn.id]], end=txn.told)


@plant("outcome")
def outcome_calls_a_commit_aborted(record, judge):
    txn = middle(acknowledged(judge, "lists"))
    record["result"].append({"id": txn.id, "result": "failed", "kind": "outcome", "end": txn.told})


@plant("bytes")
def a_list_holds_what_nobody_wrote(record, _):
    middle(record["list"])["tokens"].append("planted")


@plant("conditions")
def two_conditional_puts_win(record, judge):
    second_winner(record, middle(acknowledged(judge, "objects")))


@plant("conditions")
def a_lone_conditional_put_loses(record, _):
    add_txn(record, "planted", 1, [], [["objects/planted", 1]])
    record["result"][-1] |= {"result": "failed", "kind": 412}


@plant("rights")
def the_guest_gets_in_after_a_withdrawal(record, judge):
    txn = middle(txn for txn in acknowledged(judge, "gates") if txn.writes[0][1] % 2 == 0)
    add_look(record, txn.writes[0][0], True, txn.told + 0.0001, txn.told + 0.0002, GUEST)


@plant("rights")
def a_stranger_is_answered_from_the_cache(record, _):
    add_look(record, "gates/0", True, 1, 2, STRANGER)


@plant("rights")
def a_revoked_link_works(record, _):
    middle(record["revoked"])["status"] = 200


@plant("jobs")
def a_task_commits_twice(record, _):
    middle(event for event in record["job"] if event["output"])["effects"].append("0-1")


@plant("jobs")
def an_output_has_a_line_of_an_attempt_that_lost(record, _):
    middle(event for event in record["job"] if event["output"])["output"][0] += "0"


@plant("jobs")
def an_acknowledged_job_is_forgotten(record, _):
    record["submitted"].append({"job": "planted"})


def is_found(index):
    promise, change = PLANTS[index]
    # Each plant has a fork of its own, so it may change the record.
    change(RECORD, JUDGE)
    return promise in Judge(RECORD).breaches


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("record", type=Path)
    parser.add_argument("--jobs", type=int, default=4, help="how many to judge at once")
    options = parser.parse_args()
    RECORD = read_record(options.record)
    JUDGE = Judge(RECORD)
    if JUDGE.breaches:
        sys.exit(f"this record already breaks {', '.join(JUDGE.breaches)}")
    with multiprocessing.get_context("fork").Pool(options.jobs, maxtasksperchild=1) as pool:
        found = pool.map(is_found, range(len(PLANTS)), chunksize=1)
    for (promise, change), was_found in zip(PLANTS, found):
        print(f"{'found' if was_found else 'MISSED':<7} {promise:<13} {change.__name__.replace('_', ' ')}")
    sys.exit(not all(found))
