"""What a task does with everyday commands, in a folder of its job's output. `checker/jobs.py` knows what it should see."""

import json
import subprocess
import zlib
from pathlib import Path

import content


def do_chores(folder, number):
    """Returns what the commands said. If one fails, so does the attempt."""
    data = content.chore(number)
    Path("given").write_bytes(data)
    _pactfs("mkdir", folder)
    with subprocess.Popen(["pactfs", "put", "given", f"{folder}/local"]) as meanwhile:
        _pactfs("put", "-", f"{folder}/piped", stdin=data)
    if meanwhile.returncode:
        raise subprocess.CalledProcessError(meanwhile.returncode, meanwhile.args)
    # The end of its input comes only after its death, and must not be taken for the end of the file.
    with subprocess.Popen(["pactfs", "put", "-", f"{folder}/half"], stdin=subprocess.PIPE) as doomed:
        doomed.stdin.write(data)
        doomed.stdin.flush()
        doomed.kill()
        doomed.wait()
    _pactfs("mv", f"{folder}/local", f"{folder}/moved")
    _pactfs("cp", f"{folder}/piped", f"{folder}/copied")
    _pactfs("rm", f"{folder}/piped")
    _pactfs("get", f"{folder}/copied", "got")
    return dict(
        crcs=[zlib.crc32(_pactfs("cat", f"{folder}/moved")), zlib.crc32(Path("got").read_bytes())],
        size=json.loads(_pactfs("stat", "--json", f"{folder}/moved"))["size"],
        names=_pactfs("ls", folder).decode().split(),
        code_if_missing=subprocess.run(["pactfs", "cat", f"{folder}/piped"], capture_output=True).returncode,
    )


def _pactfs(*words, stdin=b""):
    return subprocess.run(["pactfs", *words], input=stdin, stdout=subprocess.PIPE, check=True).stdout
