"""A job's output appears whole and once, and of each task's attempts exactly one commits."""

import collections
import re
import zlib

import content

TASKS = [f"m{n}" for n in range(content.JOB_MAPS)] + [f"r{n}" for n in range(content.JOB_REDUCES)]
ENDINGS = {"finish": {"published"}, "cancel": {"published", "cancelled"}, "doomed": {"failed"}}


def check_jobs(history):
    for job in history.events["job"]:
        for problem in _problems(job):
            yield (
                "jobs",
                f"job {job['number']} ({job['plan']}, {job['state']}, {job['start']:.0f}-{job['at']:.0f}) {problem}",
            )
    for job in history.events["patch_job"]:
        if (job["state"], job["winners"]) != ("published", content.PATCH_TASKS):
            yield "jobs", f"a job that patches a table did not publish one attempt of each task: {job}"
        elif (job["chores"]["seen"], job["kept"]) != expected_of_chores(job["chores"]["number"]):
            yield "jobs", f"a task's commands said or left the wrong thing: {job}"


def _problems(job):
    published = job["state"] == "published"
    winners = collections.Counter(mark.split(".")[0] for mark in job["effects"])
    if job["state"] not in ENDINGS[job["plan"]]:
        yield "ended as it should not have"
    if job["wait_code"] == 0 and not published:
        yield "was not published, yet `job wait` exited 0"
    if job["cancel_code"] is not None and (job["cancel_code"], job["state"]) in [(0, "published"), (1, "cancelled")]:
        yield f"disagrees with `job cancel`, which exited {job['cancel_code']}"
    # A doomed job frees its name, so a submission that is repeated after a lost reply may rightly run it again.
    if job["plan"] != "doomed" and max(winners.values(), default=0) > 1:
        yield f"committed two attempts of one task: {job['effects']}"

    seen = job["sightings"][1:] if job["sightings"][:1] == [None] else job["sightings"]
    if not published:
        if seen:
            yield f"showed an output: {seen}"
        return
    if seen != [[f"part-{n:05}" for n in range(content.JOB_REDUCES)]]:
        yield f"did not appear whole and stay: {job['sightings']}"
    got = collections.Counter(" ".join(line.split()) for line in job["lines"])
    marks = sorted({mark[0] for line in got if (mark := re.search(r"\b[mr]\d+\.\d+\.\d+", line))})
    if [mark.split(".")[0] for mark in marks] != TASKS:
        yield f"does not come from exactly one run of each task: {marks}"
    effective = [mark for mark in marks if mark[0] in job["stages_with_effects"]]
    if job["effects"] != [mark for mark in effective if not job.get("fickle") or content.has_effect(mark)]:
        yield f"has the output of {marks}, but the side effects of {job['effects']}"
    expected = collections.Counter(expected_lines(job["number"], marks))
    if got != expected:
        yield f"has a wrong output: it lacks {list(expected - got)[:8]} and has {list(got - expected)[:8]}"


def expected_of_chores(number):
    """What the task should see, and the checksum of each file that it should leave."""
    data = content.chore(number)
    crc, names = zlib.crc32(data), ["copied", "moved"]
    return dict(crcs=[crc, crc], size=len(data), names=names, code_if_missing=1), dict.fromkeys(names, crc)


def expected_lines(job, marks):
    counts = [f"{count} {word}" for word, count in content.job_answer(job).items()]
    from_maps = [f"1 {mark}#{n}" for mark in marks if mark[0] == "m" for n in range(content.MARK_KEYS)]
    return counts + from_maps + [f"1 {mark}" for mark in marks if mark[0] == "r"]
