"""`snakemake --executor pactfs`: an executor plugin that runs each Snakemake job as one transaction on a worker.

The job runs in a copy-on-write overlay: it reads a snapshot, and writes to the worker's disk. Only when it has succeeded are
its changes copied into the transaction. So what it lists or reads never conflicts, and Snakemake's own markers stay local.

| file | runs on | owns |
|---|---|---|
| `executor.py` | the submitting machine | turning a Snakemake job into a pactfs job, and its end into Snakemake's terms |
| `cluster.py` | the submitting machine | the `pactfs` commands, and finding the mount |
| `overlay.sh` | a worker | the task's private mounts |
| `task.py` | a worker | running the job, and copying its changes into the transaction |
"""

from snakemake_interface_executor_plugins.settings import CommonSettings

from .executor import Executor, ExecutorSettings

common_settings = CommonSettings(
    non_local_exec=True,
    implies_no_shared_fs=False,
    job_deploy_sources=False,
    auto_deploy_default_storage_provider=False,
)

__all__ = ["Executor", "ExecutorSettings", "common_settings"]
