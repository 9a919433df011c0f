"""Real clients, with their default settings. Each is told only where the gateway is, and its key."""

import hashlib
import os
import random
import re
from pathlib import Path

import pytest

from rig import MIB, PROGRAM, Cluster, User, fetch, run


# Over TLS boto3 sends its bodies in chunks, with the checksum after them.
@pytest.mark.parametrize("with_tls", [False, True])
def test_boto3(cluster: Cluster, ada: User, bucket: str, tmp_path: Path, with_tls: bool) -> None:
    with cluster.another_gateway(with_tls=with_tls) as (url, _):
        s3 = ada.client(url, cluster.certificate)
        for size in [0, 1, MIB, 3 * MIB + 1, 20 * MIB]:
            content, key = random.randbytes(size), f"a folder/ü+&{size}"
            (tmp_path / "up").write_bytes(content)
            s3.upload_file(tmp_path / "up", bucket, key, {"ContentType": "text/x-test", "Metadata": {"sample": "42"}})
            s3.copy({"Bucket": bucket, "Key": key}, bucket, "copy")
            s3.download_file(bucket, "copy", tmp_path / "down")
            assert (tmp_path / "down").read_bytes() == ada.pactfs("cat", f"/{bucket}/{key}") == content
            whole = s3.get_object(Bucket=bucket, Key=key)
            assert (whole["Body"].read(), whole["ContentType"], whole["Metadata"]) == (content, "text/x-test", {"sample": "42"})
            assert whole["ETag"].endswith('-3"') if size > 8 * MIB else whole["ETag"] == f'"{hashlib.md5(content).hexdigest()}"'

        where = {"Bucket": bucket, "Key": "signed"}
        for signer in [s3, ada.client(url, signature_version="s3v4")]:
            assert fetch(signer.generate_presigned_url("put_object", where), "PUT", body=b"by url").status == 200
            assert fetch(signer.generate_presigned_url("get_object", where), headers={"Range": "bytes=-3"}).body == b"url"
        s3.delete_objects(Bucket=bucket, Delete={"Objects": [{"Key": key} for key in ada.keys(bucket)]})
        s3.delete_bucket(Bucket=bucket)
        assert bucket not in [it["Name"] for it in s3.list_buckets()["Buckets"]]


def test_rclone(ada: User, tmp_path: Path) -> None:
    remote = {"TYPE": "s3", "PROVIDER": "Other", "ENV_AUTH": "true", "ENDPOINT": ada.endpoint}
    environment = ada.environment() | {f"RCLONE_CONFIG_FS_{name}": value for name, value in remote.items()}

    def rclone(*words: str | Path) -> str:
        return run("rclone", "--retries", "1", *words, env=environment).decode()

    tree, top = tmp_path / "tree", f"fs:{ada.name}"
    for name, size in [("a.txt", 5), ("a/b/c d", 2 * MIB), ("a/é", 0), ("a-1", 70_000), *((f"many/{n}", n) for n in range(40))]:
        (tree / name).parent.mkdir(parents=True, exist_ok=True)
        (tree / name).write_bytes(random.randbytes(size))
    rclone("sync", tree, top)
    rclone("check", tree, top)
    rclone("check", "--download", "--fast-list", tree, top)

    os.utime(tree / "a.txt", (1e9, 1e9))
    (tree / "a/b/c d").unlink()
    rclone("sync", tree, top)
    assert "2001-09-09" in rclone("lsl", f"{top}/a.txt")
    assert rclone("lsf", f"{top}/a").split() == ["é"]

    # A stream goes in parts, and a move is a copy and a deletion.
    stream = random.randbytes(12 * MIB)
    run("rclone", "rcat", f"{top}/stream", stdin=stream, env=environment)
    rclone("moveto", f"{top}/stream", f"{top}/moved/stream")
    ada.put(f"/{ada.name}/native", b"not by S3")
    rclone("copy", top, tmp_path / "back")
    assert [(tmp_path / "back" / name).read_bytes() for name in ["moved/stream", "native"]] == [stream, b"not by S3"]
    rclone("purge", top)
    assert ada.name not in rclone("lsf", "fs:").replace("/", "").split()


def test_duckdb(ada: User, bucket: str) -> None:
    where = f"ENDPOINT '{ada.endpoint.removeprefix('http://')}', URL_STYLE 'path', USE_SSL false"
    script = f"""
        SET autoinstall_known_extensions = false;
        LOAD httpfs;
        CREATE SECRET (TYPE s3, KEY_ID '{ada.key["access_key"]}', SECRET '{ada.key["secret_key"]}', {where});
        CREATE TABLE calls AS SELECT range AS position, range % 3 AS chromosome, hash(range) AS noise FROM range(1000000);
        COPY calls TO 's3://{bucket}/all.parquet';
        COPY calls TO 's3://{bucket}/split' (FORMAT parquet, PARTITION_BY chromosome);
        SELECT sum(position) FROM 's3://{bucket}/all.parquet';
        SELECT count(*) FROM 's3://{bucket}/split/*/*.parquet' WHERE chromosome = 1;
        SELECT count(*) FROM '{ada.share(f"/{bucket}")}all.parquet' WHERE position < 10;
    """
    # conda-forge builds the extension itself, so it lacks the signature of DuckDB's makers. Its recipe loads it this way too.
    said = run("duckdb", "-unsigned", "-bail", "-csv", "-noheader", stdin=script.encode())
    assert said.split()[-3:] == [b"499999500000", b"333333", b"10"]


def test_samtools(ada: User, bucket: str, sample: Path, tmp_path: Path) -> None:
    settings = {"HTS_S3_HOST": ada.endpoint.removeprefix("http://"), "HTS_S3_ADDRESS_STYLE": "path"}

    def samtools(*words: str | Path) -> bytes:
        return run("samtools", *words, cwd=tmp_path, env=ada.environment() | settings)

    region, url = "chr1:300001-301000", f"s3+http://{bucket}/sample.bam"
    samtools("view", "--no-PG", "-b", "--write-index", "-o", url, sample / "sample.bam")
    expected = samtools("view", sample / "sample.bam", region)
    assert len(expected.splitlines()) == 109
    assert samtools("view", url, region) == expected
    ada.pactfs("put", "-r", sample, f"/{bucket}/run")
    assert samtools("view", ada.share(f"/{bucket}/run") + "sample.bam", region) == expected


def test_the_guide(tmp_path: Path) -> None:
    """Its commands make a cluster of their own, and end it."""
    page = (Path(__file__).parents[2] / "docs/guides/sharing.md").read_text()
    script = "\n".join(re.findall(r"\n```sh\n(.*?)\n```", page, re.DOTALL))
    environment = os.environ | {"PATH": f"{Path(PROGRAM).parent}:{os.environ['PATH']}"}
    printed = run("bash", "-euo", "pipefail", "-c", script, cwd=tmp_path, env=environment).decode()
    for words in re.findall("# prints (.*)", script):
        assert words in printed
        printed = printed.split(words, 1)[1]
