"""The requests that `--harsh` adds, besides races between mounts: on snapshots, and on jobs that are stale or fail."""

import itertools

from record import now

SPEC = """
name = "{name}"
input = ["{root}/list"]
format = "each-line"
output = "{root}/out"
replace = true
max_attempts = {max_attempts}
env = {{ ROOT = "{root}" }}
[map]
{keys}
command = '''{command}'''
"""
# How a task comes to depend on something: its stage's keys, its command, and the file that is written afterwards.
DEPENDENCES = {
    "cat": ("", "pactfs cat $ROOT/in/ref", "ref"),
    "listed": ("data = true", "cat $PACTFS_DATA$ROOT/in/*", "more"),
    "missing": ("data = true", "cat $PACTFS_DATA$ROOT/in/more || echo none", "more"),
    "measured": ("data = true", "stat -c %s $PACTFS_DATA$ROOT/in/ref", "ref"),
    "mount": ("mount = true\n{mounting}", "cat $PACTFS_MOUNT$ROOT/in/ref", "ref"),
}


class Harsh:
    def __init__(self, load):
        self._load, self._numbers = load, itertools.count()
        self._dependences = itertools.cycle(DEPENDENCES if load.mounts else ["cat"])

    def workloads(self):
        return [self._look_back, self._resubmit, self._move_in]

    def _look_back(self, draw):
        """Describes a tree in a snapshot twice: before and after it is rewritten, linked and removed."""
        user, root, name = self._begin(draw)
        for file in "abc":
            user.insist("write", path=f"{root}/in/{file}", offset=0, data=b"old")
        user.say("ln", f"{root}/in/a", f"{root}/in/link")
        if user.say("snapshot", "create", name)["code"] == 0:
            start, before = now(), self._describe(user, root, name)
            self._load.rest(1.1)
            user.insist("write", path=f"{root}/in/b", offset=0, data=b"newer")
            user.insist("remove", path=f"{root}/in/{draw.choice(['link', 'c'])}")
            user.say("ln", f"{root}/in/b", f"{root}/in/later")
            after = self._describe(user, root, name)
            self._load.recorder.add("look_back", start=start, path=root, before=before, after=after)
        user.say("snapshot", "delete", name)
        self._load.remove(root)

    def _resubmit(self, draw):
        """Runs a job, changes what its task depended on, and runs it again."""
        user, root, name = self._begin(draw)
        keys, command, changed = DEPENDENCES[how := next(self._dependences)]
        keys, start = keys.format(mounting=self._load.keys_of_mounting_stage), now()
        spec = SPEC.format(name=name, root=root, max_attempts=1000, keys=keys, command=command)
        user.insist("write", path=f"{root}/list", offset=0, data=b"task\n")
        user.insist("write", path=f"{root}/in/ref", offset=0, data=b"old\n")
        user.submit(name, spec)
        status = user.wait(name)
        user.insist("write", path=f"{root}/in/{changed}", offset=0, data=b"something new\n")
        again = user.with_spec("run", spec)
        self._load.recorder.add("resubmit", start=start, path=root, how=how, status=status, again=again)
        # An ended job keeps a file about what it read, until another takes its name.
        failing = SPEC.format(name=name, root=root, max_attempts=1, keys="", command="exit 1")
        while user.with_spec("submit", failing, "--again")["code"] != 0:
            self._load.rest(0.5)
        user.wait(name)
        self._load.remove(root)

    def _move_in(self, draw):
        """A job's first task tries to move an older file into the output, and its second fails."""
        user, root, name = self._begin(draw)
        start, spec = now(), SPEC.format(name=name, root=root, max_attempts=1, keys="", command="exit 1")
        user.insist("write", path=f"{root}/list", offset=0, data=b"task\n")
        user.insist("write", path=f"{root}/in/reads", offset=0, data=b"precious")
        user.submit(name, spec + '[setup]\ncommand = "pactfs mv $ROOT/in/reads $PACTFS_OUT/reads || true"\n')
        user.wait(name)
        survived = user.insist("read", path=f"{root}/in/reads").get("data") == b"precious"
        self._load.recorder.add("move_in", start=start, path=root, survived=survived)
        self._load.remove(root)

    def _begin(self, draw):
        self._load.rest(draw.uniform(0, 2))
        user, root = self._load.users["bob"], f"{self._load.root}/users/harsh-{next(self._numbers)}"
        user.insist("mkdir", path=f"{root}/in", parents=True)
        return user, root, root.replace("/", "-").strip("-")

    @staticmethod
    def _describe(user, root, name):
        entries = user.program.report("ls", "-lR", "--at", name, root)
        return entries and {entry["name"]: entry for entry in entries}
