"""The executor: one pactfs job of one task for each Snakemake job, or group of jobs."""

import asyncio
import contextlib
import json
import os
import secrets
import shlex
import shutil
import subprocess
import sys
import tempfile
import threading
import uuid
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, Optional

import tomli_w
from snakemake.io import is_flagged
from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_executor_plugins.executors.base import SubmittedJobInfo
from snakemake_interface_executor_plugins.executors.real import RealExecutor
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor
from snakemake_interface_executor_plugins.jobs import JobExecutorInterface as Job
from snakemake_interface_executor_plugins.settings import ExecutorSettingsBase, SharedFSUsage

from .cluster import Cluster, Mount
from .logs import FailedLogs, Outputs
from .task import ARCHIVE, SUBMISSION, versions_of

HERE = Path(__file__).parent
# Added to a rule's memory, which is for its command: a task also holds Snakemake and task.py.
OWN_MEMORY_MIB = 200
# What a job needs to find the programs that the submitter would. `--envvars` passes others.
INHERITED = ("PATH", "PYTHONPATH", "LD_LIBRARY_PATH", "LANG", "LC_ALL")
# Outputs that do not outlive their job.
TRANSIENT = ("pipe", "service", "nodelocal")
# How often a rule is run while its inputs keep changing.
RUNS_MAX = 3


@dataclass
class ExecutorSettings(ExecutorSettingsBase):
    # Snakemake's parser does not understand `str | None`.
    cluster: Optional[str] = field(  # noqa: UP045
        default=None,
        metadata={"help": "The client file of the cluster that is mounted. The default is $PACTFS_CLUSTER."},
    )


@dataclass
class Submission:
    """One of Snakemake's jobs, from before it is first submitted until its end has been reported."""

    spec: dict[str, Any]
    # A submission with the same spec would join an earlier job, which has an older snapshot. So each has a new token.
    token: str = ""
    waiter: "subprocess.Popen[str] | None" = None
    commits: int = 0


class Executor(RemoteExecutor):
    def __post_init__(self) -> None:
        if self.workflow.remote_execution_settings.immediate_submit:
            raise WorkflowError("With --immediate-submit a rule could start before its inputs are made. Leave that out.")
        self.cluster = Cluster(self.executor_settings.cluster)
        self.mount = Mount.holding(Path.cwd())
        self.folder = Path.cwd() / ".snakemake" / "pactfs"
        self.folder.mkdir(parents=True, exist_ok=True)
        self.submissions: dict[str, Submission] = {}
        # The jobs whose failure is known to have committed nothing.
        self.harmless: set[str] = set()
        # The thread that checks jobs also starts some again, and must not once they have been cancelled.
        self.restarting, self.is_cancelled = threading.Lock(), False
        self.left_behind = self.find_jobs_left_behind()
        # A local rule does not pass through `run_job`.
        for job in self.workflow.dag.needrun_jobs():
            if self.left_behind and job.is_local:
                self.cancel_jobs_left_behind(job)
        self.umask = os.umask(0o022)
        os.umask(self.umask)
        self.keep_records_here()

    def keep_records_here(self) -> None:
        """A job's Snakemake gets records of its own, since it would otherwise rewrite the marks that we keep of that job."""
        workflow, persistence = self.workflow, self.workflow.persistence
        # The cache of sources is in the submitter's home, which workers need not have.
        workflow.storage_settings.shared_fs_usage -= {SharedFSUsage.PERSISTENCE, SharedFSUsage.SOURCE_CACHE}
        # These lie among the records by default, and are still shared.
        workflow.deployment_settings.conda_prefix = Path(persistence.conda_env_path)
        workflow.deployment_settings.apptainer_prefix = Path(persistence.container_img_path)
        workflow.execution_settings.shadow_prefix = Path(persistence.shadow_path).parent

    def find_jobs_left_behind(self) -> dict[str, set[str]]:
        """The jobs that earlier runs of Snakemake did not see to their end, by each of their outputs."""
        names: dict[str, set[str]] = {}
        for description in self.folder.glob("*.json"):
            # A run for other outputs may be writing or removing it, or it may be another user's.
            with contextlib.suppress(FileNotFoundError, PermissionError, json.JSONDecodeError):
                for output in json.loads(description.read_text()).get("outputs", []):
                    names.setdefault(output, set()).add(description.stem)
        return names

    def cancel_jobs_left_behind(self, job: Job) -> None:
        for rival in {rival for output in self.paths_made_by(job) for rival in self.left_behind.pop(output, ())}:
            self.cluster.cancel(rival)

    def paths_made_by(self, job: Job) -> list[str]:
        return list(filter(None, map(self.mount.path_of, outputs_of(job))))

    def get_job_exec_prefix(self, job: Job) -> str:
        return f"cd {shlex.quote(self.workflow.workdir_init)}"

    def get_job_args(self, job: Job) -> Any:
        # No --wait-for-files: a job's snapshot has all that was written before it was submitted.
        return RealExecutor.get_job_args(self, job)

    def run_job(self, job: Job) -> None:
        name = self.name_of(job)
        info = SubmittedJobInfo(job, external_jobid=name)
        for member in members_of(job):
            self.spare_outputs(member, name, Outputs(outputs_of(job)))
        self.harmless.add(name)
        try:
            self.describe(job, name)
            # The marks of incompleteness and our own record come first, since Ctrl-C or a kill may come at any moment.
            job.register(external_jobid=name)
        except (WorkflowError, OSError) as error:
            self.fail(info, str(error))
            return
        self.harmless.remove(name)
        self.submissions[name] = Submission(self.spec(job, name))
        try:
            self.start(name)
        except (WorkflowError, OSError) as error:
            self.conclude(info, refusal=str(error))
            return
        self.report_job_submission(info, register_job=False)

    def spare_outputs(self, job: Any, name: str, outputs: Outputs) -> None:
        """After a failure Snakemake would remove or restore the outputs, and record them as this job's work.

        But a failed job has not touched them, and somebody else may have. Executors have no hook for saying so.
        """
        usual, workflow = type(job).postprocess, self.workflow
        was_incomplete = workflow.async_run(workflow.persistence.incomplete(job))

        async def postprocess(error: bool = False, **options: Any) -> None:
            if not error:
                await usual(job, **options)
                return
            for log in job.log:
                if not outputs.hold(log) and not await log.exists_local():
                    log.touch_or_create()
            if was_incomplete or name not in self.harmless:
                job.register(external_jobid=name)
                return
            # Without `keep_metadata`, this only takes back the marks that said that the job was running.
            settings = workflow.execution_settings
            kept, settings.keep_metadata = settings.keep_metadata, False
            try:
                await workflow.persistence.finished(job)
            finally:
                settings.keep_metadata = kept

        job.postprocess = postprocess

    def name_of(self, job: Job) -> str:
        """It is the same in every run of Snakemake, so that a run can cancel what a killed one left."""
        identity = [self.mount.path_of(self.folder), *sorted(map(str, outputs_of(job) or job.log)), job.name]
        return f"snakemake-{job.name[:100]}-{uuid.uuid5(uuid.NAMESPACE_URL, repr(identity)).hex[:16]}"

    def describe(self, job: Job, name: str) -> None:
        """Writes what task.py is to do."""
        own = Outputs(outputs_of(job))
        for file in [*outputs_of(job), *job.log]:
            if not any(is_flagged(file, flag) for flag in TRANSIENT):
                self.prepare(file, own)
        inputs = {file for member in members_of(job) for file in member.input if not is_flagged(file, "ancient")}
        self.cancel_jobs_left_behind(job)
        description = {
            "outputs": self.paths_made_by(job),
            "inputs": sorted(filter(None, {self.mount.path_of(it) for file in inputs for it in (file, os.path.realpath(file))})),
            "receipt": str(self.folder / f"{name}.receipt"),
            "command": self.format_job_exec(job),
            "environment": {name: os.environ[name] for name in INHERITED if name in os.environ},
            "umask": self.umask,
            "logs": [os.path.abspath(log) for log in job.log],
        }
        # The command holds the values of --envvars, which may be secret.
        with open(self.folder / f"{name}.json", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            json.dump(description, file)

    def start(self, name: str) -> None:
        submission = self.submissions[name]
        submission.token = secrets.token_hex(8)
        with tempfile.NamedTemporaryFile(suffix=".toml", buffering=0) as spec:
            spec.write(tomli_w.dumps(submission.spec | {"env": {SUBMISSION: submission.token}}).encode())
            self.cluster.submit(name, Path(spec.name))
        submission.waiter = self.cluster.start_waiting(name)

    def prepare(self, file: Any, own: Outputs) -> None:
        """Refuses an output that could not be atomic, and makes the folder that its job may share with others."""
        if self.mount.path_of(file):
            os.makedirs(next(folder for folder in Path(file).absolute().parents if not own.hold(folder)), exist_ok=True)
        elif not file.is_storage:
            raise WorkflowError(f"{file} is not below {self.mount.point}, so it would not appear atomically.")

    def spec(self, job: Job, name: str) -> dict[str, Any]:
        stage = {
            "command": shlex.join(["exec", sys.executable, "-I", "-B", str(HERE / "task.py")]),
            "mount_at": str(self.mount.point),
            "snapshot_isolation": True,
            "logs": [f"{ARCHIVE}*"],
            "cores": max(job.threads, 1),
        }
        spec = {
            "name": name,
            "input": [self.mount.path_of(self.folder / f"{name}.json")],
            "format": "bytes",
            "output": self.mount.path_of(self.folder / name),
            "replace": True,
            # Faults of the cluster do not count. The rule's own are for `--retries`, which can raise its resources.
            "max_attempts": 1,
            "duplicates": False,
            "map": stage,
        }
        if isinstance(megabytes := job.resources.get("mem_mb"), int | float):
            stage["memory"] = f"{int(megabytes) + OWN_MEMORY_MIB}MiB"
        if isinstance(minutes := job.resources.get("runtime"), int | float) and minutes > 0:
            spec["timeout"] = f"{int(minutes * 60)}s"
        return spec

    async def sleep(self) -> None:
        # A check asks nothing of the cluster: it only looks whether each `pactfs job wait` has exited.
        await asyncio.sleep(0.1)

    async def check_active_jobs(self, active_jobs: list[SubmittedJobInfo]) -> AsyncIterator[SubmittedJobInfo]:
        for info in active_jobs:
            waiter = self.submissions[info.external_jobid].waiter
            if (waiter and waiter.poll() is None) or not self.conclude(info):
                yield info

    def conclude(self, info: SubmittedJobInfo, refusal: str | None = None) -> bool:
        """Reports the job's end to Snakemake, unless it has been started again.

        Only the receipt tells whether it committed. One that was cancelled before it could be published may have.
        """
        name = info.external_jobid
        submission = self.submissions[name]
        is_published = not refusal and submission.waiter and submission.waiter.returncode == 0
        # We may only have lost contact, and then the job must not commit later.
        status = {"state": "unknown", "error": "Its receipt is gone."} if is_published else self.cluster.stop(name)
        try:
            if (read := self.inputs_read(name)) is not None:
                submission.commits += 1
                now = versions_of(list(read), self.cluster.command)
                return self.conclude_commit(info, sorted(path for path, version in now.items() if version != read[path]))
        except (OSError, subprocess.CalledProcessError) as error:
            status = {"state": "unknown", "error": str(error)}
        reason = refusal or (status["error"] or f"It was {status['state']}.").splitlines()[0].replace("this task", "this rule")
        if status["state"] == "unknown":
            del self.submissions[name]
            self.fail(info, f"Job {name} may have committed, or may yet, so its outputs stay marked as incomplete: {reason}")
            return True
        outputs = Outputs(outputs_of(info.job))
        # Snakemake removes a rule's logs before it runs, so on a disk too the last job to write one wins.
        logs = [self.mount.path_of(log) for log in info.job.log if not outputs.hold(log)]
        if any(f"somebody else changed {log} while this rule ran" in reason for log in logs):
            return self.start_again(info)
        if not submission.commits:
            self.harmless.add(name)
        self.forget(name)
        self.fail(info, refusal or self.store_logs(info, reason, outputs))
        return True

    def conclude_commit(self, info: SubmittedJobInfo, changed_inputs: list[str]) -> bool:
        """An output of an input that has changed since would be newer than that, and so pass for up to date for ever."""
        name = info.external_jobid
        if changed_inputs and self.submissions[name].commits < RUNS_MAX:
            self.logger.info(f"{changed_inputs[0]} changed while job {name} ran, so that runs again.")
            return self.start_again(info)
        self.forget(name)
        if changed_inputs:
            advice = "Its outputs stay marked as incomplete. Wrap an input in ancient() if its changes do not matter."
            self.fail(info, f"{changed_inputs[0]} changed during each of {RUNS_MAX} runs of job {name}. {advice}")
        else:
            self.report_job_success(info)
        return True

    def start_again(self, info: SubmittedJobInfo) -> bool:
        """Returns as `conclude` does."""
        try:
            with self.restarting:
                if self.is_cancelled:
                    return True
                self.start(info.external_jobid)
        except (WorkflowError, OSError) as error:
            return self.conclude(info, refusal=str(error))
        return False

    def inputs_read(self, name: str) -> dict[str, str] | None:
        """The versions of those that it did not change itself. None if its last submission has not committed."""
        try:
            receipt = json.loads((self.folder / f"{name}.receipt").read_text())
        except FileNotFoundError:
            return None
        return dict(receipt["read"]) if receipt["submission"] == self.submissions[name].token else None

    def store_logs(self, info: SubmittedJobInfo, reason: str, outputs: Outputs) -> str:
        """Gives the message for Snakemake."""
        name = info.external_jobid
        attempt = self.cluster.last_attempt(name)
        logs = FailedLogs(list(map(Path, info.job.log)), outputs, aside=self.folder / f"{name}.logs")
        epitaph = f"Job {name} did not finish: {reason}\nIts last output:\n{attempt['stderr'] if attempt else ''}"
        if not (attempt and logs.unpack(self.cluster.kept_files(name, attempt["attempt"], f"{ARCHIVE}*"))):
            logs.write_each(epitaph)
        return epitaph + (f"\nThe logs that belong within its outputs are in {logs.aside}." if logs.aside.exists() else "")

    def fail(self, info: SubmittedJobInfo, message: str) -> None:
        self.report_job_error(info, msg=message.rstrip() + "\n")

    def forget(self, name: str) -> None:
        del self.submissions[name]
        shutil.rmtree(self.folder / name, ignore_errors=True)
        for ending in "json", "receipt":
            (self.folder / f"{name}.{ending}").unlink(missing_ok=True)

    def cancel_jobs(self, active_jobs: list[SubmittedJobInfo]) -> None:
        with self.restarting:
            self.is_cancelled = True
        # That list leaves out the jobs that are being submitted or checked at this moment.
        for name in list(self.submissions):
            self.cluster.cancel(name)


def members_of(job: Job) -> list[Any]:
    return list(job.jobs) if job.is_group() else [job]


def outputs_of(job: Job) -> list[Any]:
    """A group's own `output` leaves out what its members read from each other."""
    return [file for member in members_of(job) for file in [*member.output, *filter(None, [member.benchmark])]]
