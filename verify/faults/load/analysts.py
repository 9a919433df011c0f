"""The workloads of several users, each of which makes a folder of its own, uses it once and removes it."""

import itertools

from load.jobs import Job
from load.oddities import clash, count, crowd, hog, lose, substitute
from load.rights import Trespass, merge_parents
from load.samples import Samples

SECRET = "secret"
FIRST_FICKLE_JOB = 10**6  # Beyond the numbers of the other jobs that count words.


class Analysts:
    def __init__(self, load):
        self._load, self._root = load, f"{load.root}/users"
        self._numbers = itertools.count()
        self._oddities = itertools.cycle([count, substitute, crowd, substitute, hog, substitute, clash, lose])

    def build(self):
        """A sticky folder for everybody, with a file in it that only Eve may read."""
        self._load.insist("mkdir", path=self._root, parents=True)
        self._require(self._load.program, "chmod", "1777", self._root)
        self._load.users["eve"].insist("write", path=f"{self._root}/{SECRET}", offset=0, data=b"leaked")
        self._require(self._load.users["eve"].program, "chmod", "600", f"{self._root}/{SECRET}")

    def workloads(self):
        """A job's `data` is a mount."""
        return [self._trespass, self._oddity, self._fickle_job, *([self._samples] * 2 if self._load.mounts else [])]

    def _trespass(self, draw):
        self._load.rest(draw.uniform(0, 0.5))
        Trespass(self._load, self._new_folder(), draw).perform()
        merge_parents(self._load, self._new_folder(), draw)

    def _samples(self, draw):
        self._load.rest(draw.uniform(0, 2))
        Samples(self._load, self._analyst(draw), self._new_folder(), SECRET, draw).perform()

    def _oddity(self, draw):
        folder = self._new_folder()
        next(self._oddities)(self._load, self._analyst(draw), folder, draw)
        self._load.remove(folder)

    def _fickle_job(self, draw):
        Job(self._load, FIRST_FICKLE_JOB + next(self._numbers), draw, fickle=True).perform()

    def _analyst(self, draw):
        return self._load.users[draw.choice(["bob", "cy"])]

    def _new_folder(self):
        return f"{self._root}/{next(self._numbers)}"

    def _require(self, program, *words):
        while program.run(*words)[0] != 0:
            self._load.rest(0.2)
