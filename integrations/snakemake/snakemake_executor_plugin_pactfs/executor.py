"""The executor: one pactfs job of one task for each Snakemake job, or group of jobs."""

import asyncio
import contextlib
import io
import json
import os
import secrets
import shlex
import shutil
import subprocess
import sys
import tarfile
import tempfile
import uuid
from collections.abc import AsyncIterator
from dataclasses import dataclass, field
from pathlib import Path
from typing import IO, Any, Optional

import tomli_w
from snakemake.io import is_flagged
from snakemake_interface_common.exceptions import WorkflowError
from snakemake_interface_executor_plugins.executors.base import SubmittedJobInfo
from snakemake_interface_executor_plugins.executors.real import RealExecutor
from snakemake_interface_executor_plugins.executors.remote import RemoteExecutor
from snakemake_interface_executor_plugins.jobs import JobExecutorInterface as Job
from snakemake_interface_executor_plugins.settings import ExecutorSettingsBase, SharedFSUsage

from .cluster import Cluster, Mount
from .task import ARCHIVE

HERE = Path(__file__).parent
# Added to a rule's memory, which is for its command: a task also holds Snakemake and task.py.
OWN_MEMORY_MIB = 200
# What a job needs to find the programs that the submitter would. `--envvars` passes others.
INHERITED = ("PATH", "PYTHONPATH", "LD_LIBRARY_PATH", "LANG", "LC_ALL")
# Outputs that do not outlive their job.
TRANSIENT = ("pipe", "service", "nodelocal")


@dataclass
class ExecutorSettings(ExecutorSettingsBase):
    # Snakemake's parser does not understand `str | None`.
    cluster: Optional[str] = field(  # noqa: UP045
        default=None,
        metadata={"help": "The client file of the cluster that is mounted. The default is $PACTFS_CLUSTER."},
    )


class Executor(RemoteExecutor):
    def __post_init__(self) -> None:
        self.cluster = Cluster(self.executor_settings.cluster)
        self.mount = Mount.holding(Path.cwd())
        self.folder = Path.cwd() / ".snakemake" / "pactfs"
        self.folder.mkdir(parents=True, exist_ok=True)
        self.waiters: dict[str, subprocess.Popen[str]] = {}
        self.specs: dict[str, dict[str, Any]] = {}
        self.left_behind = self.find_jobs_left_behind()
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

    def get_job_exec_prefix(self, job: Job) -> str:
        return f"cd {shlex.quote(self.workflow.workdir_init)}"

    def get_job_args(self, job: Job) -> Any:
        # No --wait-for-files: a job's snapshot has all that was written before it was submitted.
        return RealExecutor.get_job_args(self, job)

    def run_job(self, job: Job) -> None:
        info = SubmittedJobInfo(job, external_jobid=self.name_of(job))
        for member in members_of(job):
            self.spare_outputs(member)
        try:
            self.submit(job, info.external_jobid)
        except (WorkflowError, OSError) as error:
            self.fail(info, str(error))
            return
        self.report_job_submission(info)

    def spare_outputs(self, job: Any) -> None:
        """After a failure Snakemake would remove or restore the outputs, and record them as this job's work.

        But a failed job has not touched them, and somebody else may have. Executors have no hook for saying so.
        """
        usual, workflow = type(job).postprocess, self.workflow
        was_incomplete = workflow.async_run(workflow.persistence.incomplete(job))

        async def postprocess(error: bool = False, **options: Any) -> None:
            if not error:
                await usual(job, **options)
                return
            await workflow.dag.handle_log(job)
            if not was_incomplete:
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

    def submit(self, job: Job, name: str) -> None:
        for file in [*outputs_of(job), *job.log]:
            if not any(is_flagged(file, flag) for flag in TRANSIENT):
                self.prepare(file)
        outputs = list(filter(None, map(self.mount.path_of, outputs_of(job))))
        for rival in {rival for output in outputs for rival in self.left_behind.pop(output, ())}:
            self.cluster.cancel(rival)
        description = {
            "outputs": outputs,
            "command": self.format_job_exec(job),
            "environment": {name: os.environ[name] for name in INHERITED if name in os.environ},
            "umask": self.umask,
            "logs": [os.path.abspath(log) for log in job.log],
        }
        # The command holds the values of --envvars, which may be secret.
        with open(self.folder / f"{name}.json", "w", opener=lambda path, flags: os.open(path, flags, 0o600)) as file:
            json.dump(description, file)
        self.specs[name] = self.spec(job, name)
        self.start(name)

    def start(self, name: str) -> None:
        # A submission with the same spec would join an earlier job, which has an older snapshot.
        unique = {"env": {"SNAKEMAKE_PACTFS_SUBMISSION": secrets.token_hex(8)}}
        with tempfile.NamedTemporaryFile(suffix=".toml", buffering=0) as spec:
            spec.write(tomli_w.dumps(self.specs[name] | unique).encode())
            self.cluster.submit(name, Path(spec.name))
        self.waiters[name] = self.cluster.start_waiting(name)

    def prepare(self, file: Any) -> None:
        """Refuses an output that could not be atomic, and makes the folder that its job may share with others."""
        if self.mount.path_of(file):
            os.makedirs(Path(file).absolute().parent, exist_ok=True)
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
            match self.waiters[info.external_jobid].poll():
                case None:
                    yield info
                case code:
                    if not self.conclude(info, is_published=code == 0):
                        yield info

    def conclude(self, info: SubmittedJobInfo, is_published: bool) -> bool:
        """Reports the job's end to Snakemake, unless it has been started again."""
        name = info.external_jobid
        status = {"state": "published"} if is_published else self.stop(name)
        if status["state"] == "published":
            self.forget(name)
            self.report_job_success(info)
            return True
        reason = (status["error"] or f"It was {status['state']}.").splitlines()[0].replace("this task", "this rule")
        # Snakemake removes a rule's logs before it runs, so on a disk too the last job to write one wins.
        if any(f"somebody else changed {self.mount.path_of(log)} while this rule ran" in reason for log in info.job.log):
            with contextlib.suppress(WorkflowError, OSError):
                self.start(name)
                return False
        self.forget(name)
        attempt, logs = self.cluster.last_attempt(name), list(map(Path, info.job.log))
        epitaph = f"Job {name} did not finish: {reason}\nIts last output:\n{attempt['stderr'] if attempt else ''}"
        if not (attempt and unpack(self.cluster.kept_files(name, attempt["attempt"], f"{ARCHIVE}*"), logs)):
            for log in logs:
                if not log.is_dir():
                    # Nothing says who the rule would have let read these words.
                    store(io.BytesIO(epitaph.encode()), log, 0o600)
        self.fail(info, epitaph)
        return True

    def stop(self, name: str) -> Any:
        """Gives its status. We may only have lost contact, and then the job must not commit later."""
        self.cluster.cancel(name)
        try:
            return self.cluster.ask("job", "status", name)
        except WorkflowError as error:
            return {"state": "unknown", "error": str(error)}

    def fail(self, info: SubmittedJobInfo, message: str) -> None:
        self.report_job_error(info, msg=message.rstrip() + "\n")

    def forget(self, name: str) -> None:
        del self.waiters[name], self.specs[name]
        shutil.rmtree(self.folder / name, ignore_errors=True)
        (self.folder / f"{name}.json").unlink(missing_ok=True)

    def cancel_jobs(self, active_jobs: list[SubmittedJobInfo]) -> None:
        # That list leaves out the jobs that are being checked at this moment.
        for name in list(self.waiters):
            self.cluster.cancel(name)


def unpack(packed: bytes, logs: list[Path]) -> bool:
    """Stores the logs that task.py has packed. False if the archive is not whole, as when its job was killed."""
    try:
        with tarfile.open(fileobj=io.BytesIO(packed)) as archive:
            for member in archive.getmembers():
                number, *below = Path(member.name).parts
                if ".." in below:
                    continue
                path = logs[int(number)].joinpath(*below)
                if content := archive.extractfile(member):
                    store(content, path, member.mode)
                else:
                    path.mkdir(member.mode | 0o700, parents=True, exist_ok=True)
    except (tarfile.TarError, EOFError):
        return False
    return True


def store(content: IO[bytes], log: Path, mode: int) -> None:
    """It replaces the old log, as Snakemake does. To write into that would also change whatever it is a link to."""
    log.parent.mkdir(parents=True, exist_ok=True)
    draft = log.with_name(f".log-{secrets.token_hex(8)}")
    try:
        with open(draft, "xb", opener=lambda path, flags: os.open(path, flags, mode)) as file:
            shutil.copyfileobj(content, file)
        draft.replace(log)
    finally:
        draft.unlink(missing_ok=True)


def members_of(job: Job) -> list[Any]:
    return list(job.jobs) if job.is_group() else [job]


def outputs_of(job: Job) -> list[Any]:
    """A group's own `output` leaves out what its members read from each other."""
    return [file for member in members_of(job) for file in [*member.output, *filter(None, [member.benchmark])]]
