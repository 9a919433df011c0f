"""Times a gateway, MinIO and SeaweedFS alternately, on the same requests. Each keeps its data through the loss of two disks.

    export PACTFS_PROGRAM=target/quick/pactfs
    scripts/isolated target/gateway/py/bin/python verify/gateway/beside_peers.py FOLDER

It needs `minio`, `weed`, `wrk` and `curl` on the path, and 9 GB for FOLDER, which it makes. It prints each run's rate, and
the CPU time that all processes of that system took for each request, which holds on a busy machine too.
"""

import hashlib
import json
import os
import random
import re
import shutil
import statistics
import subprocess
import sys
import time
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import boto3
from botocore.config import Config

from rig import MIB, PROGRAM, eventually, fetch, run

ROUNDS, SECONDS, LARGE_BYTES = 3, 4, 512 * MIB
# How boto3 and Amazon's command move a large object, by default.
PART_BYTES, PARTS_AT_ONCE = 8 * MIB, 10
SETTINGS = Config(signature_version="s3v4", max_pool_connections=16)
KEYS = {"aws_access_key_id": "benchmark", "aws_secret_access_key": "benchmark-secret"}


@dataclass
class System:
    name: str
    s3: Any
    processes: list[int]

    def cpu_s(self) -> float:
        stats = (Path(f"/proc/{process}/stat").read_text().rsplit(")", 1)[1].split() for process in self.processes)
        return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")

    def url(self, operation: str, **asked: str) -> str:
        return str(self.s3.generate_presigned_url(operation, {"Bucket": "bench", **asked}))


def spawn(stack: ExitStack, command: str, **variables: str) -> int:
    quiet = subprocess.DEVNULL
    process = stack.enter_context(subprocess.Popen(command.split(), env=os.environ | variables, stdout=quiet, stderr=quiet))
    stack.callback(process.kill)
    return process.pid


def start_pactfs(stack: ExitStack) -> System:
    shape = "--gateway --schedulers 0 --workers 0 --datanodes 3"
    nodes = json.loads(run(PROGRAM, *f"cluster up --dir pactfs --json {shape}".split()))
    stack.callback(run, PROGRAM, "cluster", "down", "--dir", "pactfs")
    key = json.loads(run(PROGRAM, "s3-key", "add", "--json", "--cluster", "pactfs/client.toml"))
    keys = {"aws_access_key_id": key["access_key"], "aws_secret_access_key": key["secret_key"]}
    return System("pactfs", boto3.client("s3", endpoint_url=key["endpoint"], config=SETTINGS, **keys), [n["pid"] for n in nodes])


def start_minio(stack: ExitStack) -> System:
    """Four folders, with two of parity."""
    user, password = KEYS.values()
    settings = {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "MINIO_CI_CD": "1", "MINIO_STORAGE_CLASS_STANDARD": "EC:2"}
    command = "minio server --address 127.0.0.1:9000 --certs-dir minio/certs minio/{1...4}"
    process = spawn(stack, command, MINIO_ROOT_USER=user, MINIO_ROOT_PASSWORD=password, **settings)
    return System("MinIO", boto3.client("s3", endpoint_url="http://127.0.0.1:9000", config=SETTINGS, **KEYS), [process])


def start_seaweedfs(stack: ExitStack) -> System:
    """Three copies of the bytes. Its metadata has only one."""
    access, secret = KEYS.values()
    user = {"name": "user", "credentials": [{"accessKey": access, "secretKey": secret}], "actions": ["Admin"]}
    Path("users.json").write_text(json.dumps({"identities": [user]}))
    for nth in range(3):
        Path(f"weed{nth}").mkdir()
    where = "-ip=127.0.0.1 -ip.bind=127.0.0.1"
    server = f"weed server -dir=weed0 {where} -master.telemetry=false -master.defaultReplication=002 -volume.max=100"
    server += " -master.volumeSizeLimitMB=1024 -filer.localSocket=filer.sock"
    server += " -s3 -s3.localSocket=s3.sock -s3.port.iceberg=0 -s3.config=users.json"
    volumes = [f"weed volume -dir=weed{nth} {where} -port={8090 + nth} -max=100 -master=127.0.0.1:9333" for nth in [1, 2]]
    processes = [spawn(stack, command) for command in [server, *volumes]]
    return System("SeaweedFS", boto3.client("s3", endpoint_url="http://127.0.0.1:8333", config=SETTINGS, **KEYS), processes)


def fill(system: System, small: dict[str, bytes]) -> None:
    def is_up() -> bool:
        try:
            fetch(system.url("create_bucket"), "PUT", body=b"")
            return fetch(system.url("put_object", Key="probe"), "PUT", body=bytes(MIB)).status == 200
        except OSError:
            return False

    def put(key: str) -> None:
        # SeaweedFS fails a few while it makes its volumes.
        eventually(lambda: fetch(system.url("put_object", Key=key), "PUT", body=small[key]).status == 200)

    eventually(is_up)
    with ThreadPoolExecutor(8) as threads:
        list(threads.map(put, small))
    for key in random.sample(sorted(small), 100):
        reply = fetch(system.url("get_object", Key=key))
        assert reply.body == small[key], (system.name, reply)


def hammer(urls: list[str], connections: int) -> tuple[float, float]:
    """Gives how many requests were answered, and in how many seconds."""
    paths = ",".join(json.dumps("/" + url.split("/", 3)[3]) for url in urls)
    script = f"local paths = {{{paths}}}\nrequest = function() return wrk.format(nil, paths[math.random(#paths)]) end"
    Path("urls.lua").write_text(script)
    flags = f"-t{min(connections, 2)} -c{connections} -d{SECONDS}s --timeout 30s -s urls.lua"
    said = run("wrk", *flags.split(), urls[0]).decode()
    assert "Non-2xx" not in said and "errors" not in said, said
    count, seconds = re.findall(r"(\d+) requests in ([\d.]+)s", said)[0]
    return float(count), float(seconds)


def stream(system: System, method: str, streams: int) -> tuple[float, float]:
    """Gives how many GB were moved, and in how many seconds."""
    flags = ["--upload-file", "large"] if method == "put" else []
    urls, began = [system.url(f"{method}_object", Key=f"large{nth}") for nth in range(streams)], time.monotonic()
    with ThreadPoolExecutor(streams) as threads:
        list(threads.map(lambda url: run("curl", "--silent", "--fail", "--output", "/dev/null", *flags, url), urls))
    return streams * LARGE_BYTES / 1e9, time.monotonic() - began


def in_parts(system: System, method: str) -> tuple[float, float]:
    """The same for one object in parts, each of which has the bytes of the file `part`."""
    where, numbers = {"Bucket": "bench", "Key": "parts"}, range(LARGE_BYTES // PART_BYTES)
    if method == "put":
        where["UploadId"] = system.s3.create_multipart_upload(**where)["UploadId"]
        urls = [system.s3.generate_presigned_url("upload_part", where | {"PartNumber": nth + 1}) for nth in numbers]
        requests = [["--upload-file", "part", url] for url in urls]
    else:
        url = system.url("get_object", Key="parts")
        requests = [["--range", f"{nth * PART_BYTES}-{(nth + 1) * PART_BYTES - 1}", url] for nth in numbers]
    flags = ["--next", "--fail", "--output", "/dev/null", "--write-out", "%{http_code}\n"]
    words = [word for request in requests for word in flags + request][1:]
    began = time.monotonic()
    codes = run("curl", "--silent", "--parallel", "--parallel-immediate", "--parallel-max", str(PARTS_AT_ONCE), *words).split()
    assert codes == [b"200" if method == "put" else b"206"] * len(numbers), codes
    if method == "put":
        parts = [{"PartNumber": it["PartNumber"], "ETag": it["ETag"]} for it in system.s3.list_parts(**where)["Parts"]]
        system.s3.complete_multipart_upload(**where, MultipartUpload={"Parts": parts})
    return LARGE_BYTES / 1e9, time.monotonic() - began


def listing(system: System, **asked: str) -> tuple[float, float]:
    url = system.url("list_objects_v2", **asked)
    assert fetch(url).body.count(b"<Key>") == 1000
    return hammer([url], 8)


def main() -> None:
    Path(sys.argv[1]).mkdir()
    os.chdir(sys.argv[1])
    keys = [f"flat/{n:05}" for n in range(4000)] + [f"tree/{n // 20:03}/{n % 20}" for n in range(2000)]
    small = {key: random.randbytes(4096) for key in keys}
    large = b"".join(random.randbytes(MIB) for _ in range(LARGE_BYTES // MIB))
    Path("large").write_bytes(large)
    Path("part").write_bytes(large[:PART_BYTES])
    loads: dict[str, Callable[[System], tuple[float, float]]] = {
        "GB of PUT, 1 stream": lambda it: stream(it, "put", 1),
        "GB of PUT, 2 streams": lambda it: stream(it, "put", 2),
        "GB of GET, 1 stream": lambda it: stream(it, "get", 1),
        "GB of GET, 2 streams": lambda it: stream(it, "get", 2),
        "GB of PUT, in parts": lambda it: in_parts(it, "put"),
        "GB of GET, in parts": lambda it: in_parts(it, "get"),
        "4 KiB GETs, 1 connection": lambda it: hammer([it.url("get_object", Key=key) for key in keys[::6]], 1),
        "4 KiB GETs, 64 connections": lambda it: hammer([it.url("get_object", Key=key) for key in keys[::6]], 64),
        "pages of 1,000 keys of a folder": lambda it: listing(it, Prefix="flat/", Delimiter="/", StartAfter="flat/01000"),
        "pages of 1,000 keys of 50 folders": lambda it: listing(it, Prefix="tree/"),
    }
    runs = defaultdict(list)
    for round in range(ROUNDS):
        for start in [start_pactfs, start_minio, start_seaweedfs]:
            with ExitStack() as stack:
                system = start(stack)
                fill(system, small)
                for name, load in loads.items():
                    cpu_s = system.cpu_s()
                    amount, seconds = load(system)
                    runs[name, system.name].append((amount / seconds, (system.cpu_s() - cpu_s) / amount))
                assert hashlib.md5(fetch(system.url("get_object", Key="large1")).body).digest() == hashlib.md5(large).digest()
                second = {"Range": f"bytes={PART_BYTES}-{2 * PART_BYTES - 1}"}
                assert fetch(system.url("get_object", Key="parts"), headers=second).body == large[:PART_BYTES]
            for folder in filter(Path.is_dir, Path().iterdir()):
                shutil.rmtree(folder)
        print(f"After round {round + 1}:")
        for (name, system_name), figures in sorted(runs.items()):
            rates, cpu_ms = " ".join(f"{rate:9.2f}" for rate, _ in figures), 1000 * statistics.median(cpu for _, cpu in figures)
            print(f"{name:34} {system_name:10} {rates} a second, {cpu_ms:9.3f} ms of CPU each", flush=True)


if __name__ == "__main__":
    main()
