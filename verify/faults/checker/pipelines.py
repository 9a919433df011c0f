"""What jobs promise an analyst: `data`, `outputs`, `after`, resuming, joining, names, cores and memory."""

import collections
import zlib

from content import COUNTERS, HOG_MIB, SAMPLE_LINES, SAMPLES, WIDE_TASKS

SPARE_CORES_MAX = 2
OUTSIDE_CONFLICTS_MAX = 20
# A duplicate may still be running when its task loses for the last time.
ATTEMPTS_AT_ONCE = 2
# What a task of `load.samples` prints. `first` and `last` are the versions of the two halves of the reference.
Row = collections.namedtuple("Row", "mark sample quality first last secret effects cores")


def check_pipelines(history):
    judges = dict(
        samples=_samples, count=_count, lose=_lose, clash=_clash, crowd=_crowd, hog=_hog, substitute=_substitute
    )
    for kind, judge in judges.items():
        for event in history.events[kind]:
            for promise, problem in judge(event):
                yield promise, f"{kind} in {event['path']} ({event['start']:.0f}-{event['at']:.0f}): {problem}"


def check_cores(history):
    """The bounds on spare slots in docs/concepts/scheduling.md. A first attempt is neither a retry nor a duplicate."""
    for event in history.events["census"]:
        slots, attempts = event["slots"], event["attempts"].values()
        firsts = [cores for number, cores in attempts if number == 0]
        wide = [cores for cores in firsts if cores > SPARE_CORES_MAX]
        if sum(wide) > slots or sum(firsts) > 2 * slots or len(attempts) > 3 * slots:
            yield "limits", f"{event['worker']} ran too much at {event['at']:.1f}: {event['attempts']}"


def expected_files(row):
    """What the attempt that printed `row` left in its `outputs`, as `load.samples` records them."""
    lines = [f"{row.mark} {n + 1}\n".encode() for n in range(SAMPLE_LINES)]
    files = {"line": f"{row.sample}\n", "late": f"{row.mark}\n", "raw": zlib.crc32(b"".join(lines))}
    files["sorted.gz"] = zlib.crc32(b"".join(reversed(lines)))
    return {f"bam/{row.sample}/{name}": digest for name, digest in files.items()}


def _samples(job):
    yield from _names(job)
    if failure := job.get("failure"):
        yield from _resuming(job, failure)
    elif job["plan"] != "changing":
        yield "resume", f"a job with a bad sample ended as {job['status']}"
    if max(collections.Counter(map(_task, job["effects"])).values(), default=0) > 1:
        yield "jobs", f"two attempts of one task committed: {job['effects']}"
    if job.get("spoilt"):
        if job["status"]["state"] != "failed" or job["sightings"] != [None] or job["called"]:
            yield "resume", f"it was resumed though {job['spoilt']} had changed: {job['resumes']}"
    elif job["status"]["state"] != "published":
        yield "jobs", f"it was not published: {job['status']}"
    else:
        yield from _published(job)
        yield from _joining(job)


def _names(job):
    own, namesake = job["status"], job["namesake"]
    if (own["user"], own["output"]) != (job["user"], f"{job['path']}/aligned"):
        yield "rights", f"{job['user']} was told of another job: {own}"
    if (namesake["user"], namesake["state"]) != ("eve", "failed") or namesake["wait_code"] == 0:
        yield "rights", f"another user's job of the same name, which must fail, gave {namesake}"
    if job["successor"]["output"] != namesake["output"]:
        yield "resume", f"`--again` did not make a new job: {job['successor']}"
    if job["meddling"]["code"] == 0 or own["state"] == "cancelled":
        yield "rights", f"another user cancelled it: {job['meddling']}"


def _published(job):
    parts = {path: text for path, text in sorted(job["aligned"].items()) if path.startswith("part-")}
    lines = [line.split() for text in parts.values() for line in str(text).splitlines()]
    rows = sorted(Row(*line) for line in lines if len(line) == len(Row._fields))
    tasks = [(f"m{n}", sample) for n, sample in enumerate(SAMPLES)]
    in_order = job["reduces"] or [line[:1] for line in lines] == [[row.mark] for row in rows]
    if len(lines) != len(rows) or [(_task(row.mark), row.sample) for row in rows] != tasks or not in_order:
        yield "jobs", f"it did not run one task for each line: {parts}"
        return
    if job["sightings"] not in ([None, SAMPLES], [SAMPLES]):
        yield "outputs", f"they did not appear whole and stay: {job['sightings']}"
    expected = {path: digest for row in rows for path, digest in expected_files(row).items()} | parts
    if wrong := sorted(it for it in expected.keys() | job["aligned"] if expected.get(it) != job["aligned"].get(it)):
        yield "outputs", f"{[(path, job['aligned'].get(path)) for path in wrong]} are not what {rows} left"
    of_maps = {mark: quality for mark, quality in job["effects"].items() if mark[0] == "m"}
    if of_maps != {row.mark: row.quality for row in rows} or len(job["effects"]) != len(rows) + 2 * job["reduces"]:
        yield "jobs", f"it has the output of {rows}, but the side effects {job['effects']}"
    oldest, newest = job["versions"]
    versions = {version for row in rows for version in (row.first, row.last)}
    if len(versions) > 1 or not rows[0].first.isdigit() or not oldest <= int(rows[0].first) <= newest:
        yield "data", f"its tasks saw the versions {versions}, and it was submitted between {job['versions']}"
    if any(row.effects != "0" and row.quality != "mended" for row in rows):
        yield "data", f"a task saw what its job had written: {rows}"
    if any(row.secret != "closed" for row in rows):
        yield "rights", f"a task read through `data` what its submitter may not: {rows}"
    if any(row.cores != str(job["cores"]) for row in rows):
        yield "limits", f"a task was not told of its {job['cores']} cores: {rows}"
    if job["called"] != {f"part-{n:05}": f"{row.mark} {SAMPLE_LINES}\n" for n, row in enumerate(rows)}:
        yield "resume" if "failure" in job else "jobs", f"the job after it gave {job['called']}: {job['call']}"


def _resuming(job, failure):
    before, bad = failure["effects"], SAMPLES.index(failure["bad"])
    finished = set(map(_task, before))
    failed = {f"m{it['task']}" for it in failure["attempts"] if it["outcome"] == "failed"}
    if stopped := {f"m{n}" for n in range(len(SAMPLES)) if n != bad} - finished - failed:
        yield "resume", f"one task's failure stopped {stopped}: {failure}"
    if f"m{bad}" in finished or any(task[0] == "r" for task in finished):
        yield "resume", f"a failed task or a later stage committed: {before}"
    if failure["status"]["wait_code"] == 0 or failure["call"]["state"] != "failed":
        yield "resume", f"its failure did not reach those who waited for it: {failure}"
    if failure["submitted_again"]["code"] == 0:
        yield "resume", f"its name was free while it kept its work: {failure['submitted_again']}"
    if not before.items() <= job["effects"].items():
        yield "resume", f"it had committed {before}, and then {job['effects']}"
    if late := [it for it in job["effects"].keys() - before if it[0] == "m" and job["effects"][it] != "mended"]:
        yield "resume", f"{late} began before the failure, and committed after it"


def _joining(job):
    """A fault may make either command exit 1, but cannot make it speak of `--again`."""
    if (joined := job.get("joined")) and job["peeks"]:
        if joined["code"] == 0:
            yield "resume", f"it was joined though it had changed what it read: {joined}"
    elif joined and ("--again" in joined["said"]) != ("nothing ran" in joined["said"]):
        yield "resume", f"it was called stale though nothing had changed: {joined}"
    elif joined and "has changed" in joined["said"]:
        yield "resume", f"it was told of a change though there had been none: {joined}"
    elif joined and joined["code"] == 0 and "nothing ran" not in joined["said"]:
        yield "resume", f"joining it did not say that nothing ran: {joined}"
    if job["joined_stale"]["code"] == 0:
        yield "resume", f"it was joined though it was stale: {job['joined_stale']}"


def _count(job):
    found = sorted(text.strip() for text in job["output"].values())
    if job["status"]["state"] != "published":
        yield "jobs", f"tasks that conflict only with each other ended as {job['status']}"
    elif found != sorted(map(str, range(COUNTERS))) or job["count"].strip() != str(COUNTERS):
        yield "serializable", f"{COUNTERS} tasks that each add one found {found}, and left {job['count']}"
    # Each task has one attempt that commits. Those that a fault ended are not the conflicts' cost.
    if COUNTERS + (lost := _conflicts_lost(job, "own_job")) > 3 * COUNTERS:
        yield "conflicts", f"{COUNTERS} tasks lost {lost} conflicts to each other: {job['attempts']}"


def _lose(job):
    status, lost = job["status"], _conflicts_lost(job, "outsider")
    if lost >= OUTSIDE_CONFLICTS_MAX + ATTEMPTS_AT_ONCE:
        yield "conflicts", f"a task lost {lost} conflicts to a writer outside its job: {job['attempts']}"
    if status["state"] != "published":
        if lost < OUTSIDE_CONFLICTS_MAX:
            yield "conflicts", f"a task failed after only {lost} conflicts with outsiders: {status}"
        if not all(it in status["error"] for it in [f"{job['path']}/count", status["user"], "data = true"]):
            yield "conflicts", f"its failure does not name the path, the writer and the way round: {status}"


def _conflicts_lost(job, rival):
    return sum(attempt["rival"] == rival for attempt in job["attempts"])


def _clash(job):
    status = job["status"]
    if status["state"] != "failed" or job["output"] or "shared/same" not in status["error"]:
        yield "outputs", f"two tasks left the same file, and the job gave {job['output']}: {status}"


def _crowd(job):
    if list(job["output"].values()) != ["done\n"] * WIDE_TASKS:
        yield "jobs", f"wide tasks gave {job['output']}: {job['status']}"


def _hog(job):
    if job["status"]["state"] != ("failed" if job["max_attempts"] == 1 else "published"):
        yield "limits", f"with {job['max_attempts']} attempts, a task over its memory ended as {job['status']}"
    elif job["output"]:
        *printed, winner = job["output"]["part-00000"].split()
        allowed = [it["memory_bytes"] for it in job["attempts"] if str(it["attempt"]) == winner]
        if printed != [str((HOG_MIB << 20) - 1)] or any(it < HOG_MIB << 20 for it in allowed):
            yield "limits", f"an attempt over its memory was published: {job['output']}, {job['attempts']}"


def _substitute(run):
    whole = zlib.crc32(b"".join(b"%d\n" % n for n in range(SAMPLE_LINES, 0, -1)))
    if run["crc"] not in {0: [whole], 1: [None]}.get(run["code"], [whole, None]):  # type: ignore[operator]
        yield "outputs", f"`pactfs run` did not commit all or nothing of what a child wrote: {run}"


def _task(mark):
    return mark.split(".")[0]
