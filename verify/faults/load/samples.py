"""A pipeline as an analyst would write it: two chained jobs, whose commands are real shell pipelines.

`align` has a task for each line of a list. It reads through `data`, and leaves `outputs`, some of them written by
children that outlive its shell. Every attempt draws a mark, and puts it in all that it writes. `call` comes `after` it,
and reads those outputs. Meanwhile another user has a job of the same name, which fails. There are three plans:

    changing    the reference keeps being rewritten, in two files at once, while the tasks read it
    resumed     one sample is bad, so the job fails with `keep_going`; the sample is mended, and the job resumed
    spoilt      the same, but a sample whose task had finished is changed too, so resuming must be refused

Most jobs look for their own effects in `data`, which must not show them. They thereby change what they read, so pactfs cannot
tell whether they are up to date. The others do not look, and must be up to date until something else changes.
"""

import gzip
import zlib

from content import SAMPLE_LINES, SAMPLES
from record import now

# A child's failure does not reach the exit code, so it removes the outputs, which fails the attempt.
ALIGN = r"""
name = "{name}"
input = ["{root}/samples.txt"]
format = "each-line"
output = "{root}/aligned"
keep_going = {keep_going}
max_attempts = {max_attempts}
env = {{ ROOT = "{root}" }}
[map]
cores = {cores}
data = true
outputs = ["bam"]
command = '''
set -e
s=$PACTFS_LINE d=$PACTFS_DATA$ROOT mark=m$PACTFS_TASK.$PACTFS_ATTEMPT.$RANDOM
first=$(cat $d/ref/a) quality=$(cat $d/in/$s)
mkdir -p bam/$s
cat /dev/stdin > bam/$s/line
seq -f "$mark %g" {lines} | tee >(sleep 0.2; sort -k2nr | gzip > bam/$s/sorted.gz || rm -r bam) > bam/$s/raw
(sleep 0.$((RANDOM % 9)); echo $mark > bam/$s/late || rm -r bam) &
echo $quality | pactfs put - $ROOT/effects/of/maps/$mark
[ $quality != bad ]
sleep {straggle_s}
secret=$(cat $d/../{secret} 2>/dev/null || echo closed)
effects=$({peek} | grep -c effects || true)
last=$(cat $d/ref/b)
echo $mark $s $quality $first $last $secret $effects $PACTFS_CORES
'''
"""
REDUCE = r"""
[reduce]
tasks = 2
command = "echo | pactfs put - $ROOT/effects/of/reduces/r$PACTFS_TASK.$PACTFS_ATTEMPT.$RANDOM && cat /dev/stdin"
"""
CALL = r"""
name = "{name}-call"
after = ["{name}"]
input = ["{root}/aligned/bam/*/sorted.gz"]
format = "bytes"
output = "{root}/called"
max_attempts = 1000
map.command = "gzip -dc | awk 'END {{ print $1, NR }}'"
"""
NAMESAKE = """
name = "{name}"
input = ["{root}/samples.txt"]
output = "{root}-namesake"
max_attempts = 1
map.command = "exit 1"
"""


class Samples:
    def __init__(self, load, user, root, secret, draw):
        """`secret` is the name of a file beside `root` that the user may not read."""
        self._load, self._user, self._root, self._draw = load, user, root, draw
        self._name = root.replace("/", "-").strip("-")
        self._plan = draw.choice(["changing", "changing", "resumed", "resumed", "spoilt"])
        self._bad = None if self._plan == "changing" else draw.choice(SAMPLES)
        self._cores, self._reduces = draw.choice([1, 1, 2, 3]), draw.random() < 0.4
        self._peeks = self._plan != "resumed" or zlib.crc32(root.encode()) % 2 == 0
        fields = dict(name=self._name, root=root)
        self._align = ALIGN.format(
            **fields,
            keep_going=str(bool(self._bad)).lower(),
            max_attempts=2 if self._bad else 1000,
            cores=self._cores,
            lines=SAMPLE_LINES,
            secret=secret,
            peek="ls $d" if self._peeks else "true",
            straggle_s=draw.choice(["0", "$((PACTFS_ATTEMPT == 0 && PACTFS_TASK == 1 ? 5 : 0))"]),
        ) + (REDUCE if self._reduces else "")
        self._call, self._namesake = CALL.format(**fields), NAMESAKE.format(**fields)
        self._version_begun = self._version_saved = 0
        self._sightings, self._seen = [], {}

    def perform(self):
        start, user, eve = now(), self._user, self._load.users["eve"]
        self._build()
        eve.submit(self._name, self._namesake)
        oldest = self._version_saved
        user.submit(self._name, self._align)
        self._seen["versions"] = [oldest, self._version_begun]
        user.submit(f"{self._name}-call", self._call)
        self._seen["meddling"] = eve.say("job", "cancel", "--user", user.name, self._name)
        status = user.wait(self._name, self._meanwhile)
        if self._bad and status["state"] == "failed":
            status = self._mend_and_resume(status)
        self._seen |= dict(status=status, call=user.wait(f"{self._name}-call"), namesake=eve.wait(self._name))
        self._look()
        self._seen |= dict(aligned=self._digests("aligned"), called=self._digests("called"))
        if status["state"] == "published":
            self._join()
        else:
            user.say("job", "cancel", self._name)
        self._replace()
        facts = dict(path=self._root, user=user.name, plan=self._plan, cores=self._cores, reduces=self._reduces)
        facts |= dict(peeks=self._peeks)
        self._load.recorder.add(
            "samples", start=start, **facts, **self._seen, sightings=self._sightings, effects=self._effects()
        )
        self._load.remove(self._root)

    def _build(self):
        for folder in ["in", "ref"]:
            self._user.insist("mkdir", path=f"{self._root}/{folder}", parents=True)
        self._write("samples.txt", "\n\n".join(SAMPLES))
        for sample in SAMPLES:
            self._write(f"in/{sample}", "bad" if sample == self._bad else "good")
        while not self._version_saved:
            self._rewrite_reference()
            self._load.rest(0.05)

    def _rewrite_reference(self):
        """It reads first, so that a commit of which we never heard cannot undo a later one."""
        self._version_begun += 1
        batch, label, data = self._user.batch(), f"{self._name}-{self._version_begun}", b"%06d" % self._version_begun
        requests: list = [("begin", {}), ("read", dict(path=f"{self._root}/ref/a"))]
        requests += [("write", dict(path=f"{self._root}/ref/{half}", offset=0, data=data)) for half in "ab"]
        ready = all(batch.call(op, txn=label, **it).get("error") in (None, "not_found") for op, it in requests)
        if batch.call("commit" if ready else "abort", txn=label)["ok"] and ready:
            self._version_saved = self._version_begun

    def _meanwhile(self):
        self._look()
        if self._plan == "changing":
            self._rewrite_reference()

    def _mend_and_resume(self, status):
        """Every unfinished sample is rewritten, so that an attempt from before the failure would give itself away."""
        user, effects = self._user, self._effects()
        finished = {SAMPLES[int(mark[1:].split(".")[0])] for mark in effects if mark[0] == "m"}
        failure = dict(status=status, bad=self._bad, effects=effects, attempts=user.attempts(self._name))
        self._seen["failure"] = failure | dict(call=user.wait(f"{self._name}-call"))
        self._seen["failure"]["submitted_again"] = user.with_spec("submit", self._align)
        spoilt = sorted(finished)[:1] if self._plan == "spoilt" else []
        for sample in [*(it for it in SAMPLES if it not in finished), *spoilt]:
            self._write(f"in/{sample}", "mended")
        self._seen |= dict(spoilt=[f"{self._root}/in/{sample}" for sample in spoilt], resumes=[])
        while status["state"] == "failed":
            answer = user.say("job", "resume", self._name)
            self._seen["resumes"].append(answer)
            status = user.wait(self._name, self._look)
            if answer["code"] == 1 and any(path in answer["said"] for path in self._seen["spoilt"]):
                break
            self._load.rest(0.5)
        return status

    def _join(self):
        """Submits the published job again: as it is, and then once it is stale."""
        # The tasks listed the folder in which the next job has since published, and that alone would make it stale.
        self._load.remove(f"{self._root}/called")
        if self._plan != "changing":
            self._seen["joined"] = self._user.with_spec("run", self._align)
        if self._draw.random() < 0.5:
            self._write("ref/b", "newer")
        else:
            self._load.remove(f"{self._root}/aligned")
        self._seen["joined_stale"] = self._user.with_spec("run", self._align)

    def _replace(self):
        """An ended job keeps a file about what it read, until another takes its name. `reclaim` needs all files gone."""
        while self._user.with_spec("submit", self._namesake, "--again")["code"] != 0:
            self._load.rest(0.5)
        self._seen["successor"] = self._user.wait(self._name)

    def _look(self):
        names = self._user.insist("list", path=f"{self._root}/aligned/bam").get("names")
        if self._sightings[-1:] != [names]:
            self._sightings.append(names)

    def _effects(self):
        files = self._user.tree(f"{self._root}/effects/of")
        return {path.rpartition("/")[2]: data.decode().strip() for path, data in files.items()}

    def _digests(self, folder):
        return {path: _digest(path, data) for path, data in self._user.tree(f"{self._root}/{folder}").items()}

    def _write(self, path, text):
        self._user.insist("write", path=f"{self._root}/{path}", offset=0, data=text.encode())


def _digest(path, data):
    """The text of a short file, and the checksum of a long one."""
    try:
        data = gzip.decompress(data) if path.endswith(".gz") else data
    except (OSError, EOFError, zlib.error):
        return "not whole"
    return data.decode(errors="replace") if len(data) < 1000 else zlib.crc32(data)
