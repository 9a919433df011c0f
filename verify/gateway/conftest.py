"""All tests share one cluster. Each has users and a bucket of its own."""

import random
from collections.abc import Iterator
from pathlib import Path

import pytest

from rig import Cluster, User, run


@pytest.fixture(scope="session")
def cluster(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Cluster]:
    cluster = Cluster(tmp_path_factory.mktemp("cluster"))
    yield cluster
    cluster.command("down")


@pytest.fixture
def ada(cluster: Cluster) -> User:
    return cluster.add_user("ada")


@pytest.fixture
def eve(cluster: Cluster) -> User:
    return cluster.add_user("eve")


@pytest.fixture
def bucket(ada: User) -> str:
    ada.s3.create_bucket(Bucket=ada.name)
    return ada.name


@pytest.fixture(scope="session")
def sample(tmp_path_factory: pytest.TempPathFactory) -> Path:
    """A folder with ref.fa and sample.bam, each with its index. A read of 100 bases begins at every tenth base."""
    folder, dice = Path(tmp_path_factory.mktemp("sample")), random.Random(1)
    bases = "".join(dice.choices("ACGT", k=400_000))
    (folder / "ref.fa").write_text(f">chr1\n{bases}\n")
    reads = [f"@HD\tVN:1.6\tSO:coordinate\n@SQ\tSN:chr1\tLN:{len(bases)}\n"]
    for at in range(0, len(bases) - 100, 10):
        qualities = "".join(dice.choices("0123456789ABCDEFGHI", k=100))
        reads.append(f"read{at}\t0\tchr1\t{at + 1}\t60\t100M\t*\t0\t0\t{bases[at : at + 100]}\t{qualities}\n")
    run("samtools", "view", "-b", "-o", folder / "sample.bam", stdin="".join(reads).encode())
    run("samtools", "index", folder / "sample.bam")
    run("samtools", "faidx", folder / "ref.fa")
    return folder
