"""The pipeline under Toil. Files go from job to job through its file store, which lies on pactfs."""

import subprocess
from pathlib import Path

from toil.common import Toil
from toil.fileStores import FileID
from toil.job import Job, JobFunctionWrappingJob, Promise

SAMPLES = ["s1", "s2", "s3", "s4"]
OUTPUT = "output"


def step(job: JobFunctionWrappingJob, *words: str) -> FileID:
    folder = job.fileStore.getLocalTempDir()
    local = [job.fileStore.readGlobalFile(word) if isinstance(word, FileID) else word for word in words]
    subprocess.run(["bash", *local], cwd=folder, check=True)
    return job.fileStore.writeGlobalFile(f"{folder}/{OUTPUT}")


def variants(job: Job, files: dict[str, FileID]) -> Promise:
    steps = files["steps.sh"]
    index = job.addChildJobFn(step, steps, "index", files["genome.fa"], OUTPUT)
    bams = [
        index.addChildJobFn(step, steps, "align", index.rv(), it, files[f"{it}_1.fq.gz"], files[f"{it}_2.fq.gz"], OUTPUT).rv()
        for it in SAMPLES
    ]
    return job.addFollowOnJobFn(step, steps, "genotype", index.rv(), OUTPUT, *bams).rv()


if __name__ == "__main__":
    here = Path.cwd()
    with Toil(Job.Runner.getDefaultArgumentParser().parse_args()) as toil:
        inputs = [here / "steps.sh", here / "genome.fa", *here.glob("*.fq.gz")]
        vcf = toil.start(Job.wrapJobFn(variants, {path.name: toil.import_file(path.as_uri()) for path in inputs}))
        toil.export_file(vcf, (here / "all.vcf").as_uri())
