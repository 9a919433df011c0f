"""`snakemake --executor pactfs`: an executor plugin that runs each Snakemake job as one transaction on a worker.

The job runs on a mount of that transaction, under snapshot isolation. So what it lists or reads never conflicts.

| file | runs on | owns |
|---|---|---|
| `executor.py` | the submitting machine | turning a Snakemake job into a pactfs job, and its end into Snakemake's terms |
| `cluster.py` | the submitting machine | the `pactfs` commands, and finding the mount |
| `logs.py` | the submitting machine | storing a failed job's logs |
| `task.py` | a worker | running the job, and then leaving its receipt or packing its logs |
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
