"""One recorded job: a word count whose attempts fail, straggle and leave side effects.

Every attempt draws a mark and prints it, a map under enough keys to reach every reduce. In some stages it also creates
a file of that name outside the output. So the record shows which attempts each part came from, and whose side effects
were committed. A map with no side effect may be run again when its worker is lost, and in half the jobs it then prints
another mark. In a *fickle* job each attempt's mark decides whether it writes, only reads, or leaves its transaction alone.
"""

import subprocess
import tempfile
import time
from pathlib import Path

import content
from record import now

SPEC = r"""
name = "{name}"
input = ["{root}/in"]
output = "{root}/out"
max_attempts = {max_attempts}
[map]
{map_mounts}
command = '''
mark=m$PACTFS_TASK.$PACTFS_ATTEMPT.{map_draws}
{map_effect}
awk -v mark="$mark" '{{ print $1 "\t1" }} END {{ for (n = 0; n < {mark_keys}; n++) print mark "#" n "\t1" }}' || exit 1
[ "$PACTFS_TASK" = {doomed_task} ] && exit 1
[ "$PACTFS_ATTEMPT.$PACTFS_TASK" = 0.1 ] && exit 1
[ "$PACTFS_ATTEMPT.$PACTFS_TASK" = 0.2 ] && sleep {straggle_s}
sleep 0.$((RANDOM % 5))
'''
[reduce]
{reduce_mounts}
command = '''
mark=r$PACTFS_TASK.$PACTFS_ATTEMPT.$RANDOM
{reduce_effect}
[ "$PACTFS_ATTEMPT.$PACTFS_TASK" = 0.1 ] && sleep {refetch_s} && exit 1
cut -f1 | uniq -c && sleep 0.$((RANDOM % 5)) && echo "1 $mark"
'''
tasks = {reduces}
"""
EFFECT = 'echo "$mark" | pactfs put - "{root}/effects/$mark" || exit 1'
MOUNTED_EFFECT = 'echo "$mark" > "$PACTFS_MOUNT{root}/effects/$mark" || exit 1'
FICKLE_EFFECT = "case $((${{mark##*.}} % 3)) in 0) {effect};; 1) pactfs ls {root}/in > /dev/null || exit 1;; esac"
ENDED = ("published", "failed", "cancelled")


class Job:
    def __init__(self, load, number, draw, fickle=False):
        self._load, self._number = load, number
        self._name, self._root = f"{load.name}-{number}", f"{load.root}/job-{number}"
        self._plan = draw.choices(["finish", "cancel", "doomed"], [7, 2, 1])[0]
        self._cancel_after_s, self._straggle_s = draw.uniform(0, 3), draw.choice([0, 0, 2, 6])
        self._stages_with_effects = draw.choice(["", "", "r", "m", "mr"])
        self._map_draws = draw.choice(["$RANDOM", "0"])
        # One reduce fails late, and so fetches its input again after the others have committed.
        self._refetch_s = draw.choice([0, 1, 3])
        self._mounted = draw.random() < 0.3 and bool(load.mounts)
        self._fickle = fickle
        if fickle:
            self._stages_with_effects, self._map_draws, self._mounted = draw.choice(["m", "mr"]), "$RANDOM", False
        self._cancel_code = None
        self._sightings = []

    def perform(self):
        start = now()
        self._load.insist("mkdir", path=f"{self._root}/in", parents=True)
        self._load.insist("mkdir", path=f"{self._root}/effects", parents=True)
        for n, words in enumerate(content.job_input(self._number)):
            self._load.insist(
                "write", path=f"{self._root}/in/{n}", offset=0, data="".join(w + "\n" for w in words).encode()
            )
        with tempfile.TemporaryDirectory() as folder:
            spec = Path(folder) / "job.toml"
            spec.write_text(self._spec())
            while self._load.observer.program.run("job", "submit", spec)[0] != 0 and self._state() is None:
                self._load.rest(0.5)
            state, wait_code = self._watch()
            if state == "published":
                self._load.observer.program.run(
                    "job", "run", spec
                )  # This must join the finished job, not run it again.
        time.sleep(0.3)
        parts = self._look()
        output = [self._load.insist("read", path=f"{self._root}/out/{part}").get("data", b"") for part in parts or []]
        self._load.recorder.add(
            "job",
            number=self._number,
            start=start,
            plan=self._plan,
            state=state,
            wait_code=wait_code,
            cancel_code=self._cancel_code,
            stages_with_effects=self._stages_with_effects,
            fickle=self._fickle,
            sightings=self._sightings,
            lines=b"".join(output).decode(errors="replace").splitlines(),
            effects=self._load.insist("list", path=f"{self._root}/effects").get("names", []),
        )
        self._load.insist("remove", path=self._root, recursive=True)

    def _spec(self):
        doomed = self._plan == "doomed"
        effect = (MOUNTED_EFFECT if self._mounted else EFFECT).format(root=self._root)
        effect = FICKLE_EFFECT.format(effect=effect, root=self._root) if self._fickle else effect
        mounts = {stage: f"mount = true\n{self._load.keys_of_mounting_stage}" for stage in self._stages_with_effects}
        effects = {stage: effect for stage in self._stages_with_effects}
        return SPEC.format(
            name=self._name,
            root=self._root,
            max_attempts=2 if doomed else 1000,
            doomed_task=3 if doomed else "none",
            straggle_s=self._straggle_s,
            refetch_s=self._refetch_s,
            reduces=content.JOB_REDUCES,
            mark_keys=content.MARK_KEYS,
            map_draws=self._map_draws,
            map_mounts=mounts.get("m", "") if self._mounted else "",
            reduce_mounts=mounts.get("r", "") if self._mounted else "",
            map_effect=effects.get("m", ""),
            reduce_effect=effects.get("r", ""),
        )

    def _watch(self):
        """Keeps looking at the output until the job ends. Returns its state, and the exit code of `job wait`."""
        cancel_at = now() + self._cancel_after_s if self._plan == "cancel" else None
        quiet = dict(stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        while True:
            waiter = self._load.observer.program.spawn("job", "wait", self._name, **quiet)
            try:
                while waiter.poll() is None:
                    self._look()
                    if cancel_at and now() > cancel_at:
                        cancel_at, self._cancel_code = (
                            None,
                            self._load.observer.program.run("job", "cancel", self._name)[0],
                        )
                    self._load.rest(0.02)
            finally:
                waiter.kill()
            if (state := self._state()) in ENDED:
                return state, waiter.returncode
            self._load.rest(0.5)

    def _state(self):
        return self._load.job_state(self._name)

    def _look(self):
        """Lists the output, and notes each change in what is seen. None is an output that does not exist."""
        names = self._load.insist("list", path=f"{self._root}/out").get("names")
        if self._sightings[-1:] != [names]:
            self._sightings.append(names)
        return names
