"""The pipeline's steps as Python calls, on the workers of dask-jobqueue or as jobs of submitit. The argument says which."""

import subprocess
import sys
from collections.abc import Callable

import submitit
from dask.distributed import Client
from dask_jobqueue import SLURMCluster

SAMPLES = ["s1", "s2", "s3", "s4"]
STAGES = [
    ["index genome.fa index.tar"],
    [f"align index.tar {it} {it}_1.fq.gz {it}_2.fq.gz {it}.bam" for it in SAMPLES],
    ["genotype index.tar all.vcf " + " ".join(f"{it}.bam" for it in SAMPLES)],
]


def step(words: str) -> None:
    subprocess.run(["bash", "steps.sh", *words.split()], check=True)


def under_dask() -> None:
    here = {"host": "127.0.0.1", "dashboard_address": None}
    with SLURMCluster(cores=1, memory="1GB", scheduler_options=here, worker_extra_args=["--host", "127.0.0.1"]) as cluster:
        cluster.scale(jobs=len(SAMPLES))
        with Client(cluster) as client:
            client.wait_for_workers(len(SAMPLES))
            for stage in STAGES:
                client.gather(client.map(step, stage, retries=3))


def under_submitit() -> None:
    executor = submitit.AutoExecutor(folder="logs", cluster="slurm")
    executor.update_parameters(timeout_min=20, mem_gb=1)
    for stage in STAGES:
        for job in executor.map_array(step, stage):
            job.result()


if __name__ == "__main__":
    libraries: dict[str, Callable[[], None]] = {"dask": under_dask, "submitit": under_submitit}
    libraries[sys.argv[1]]()
