"""For the tests of the Snakemake and Spark integrations: a real local cluster with an everyday mount, and their guides."""

import contextlib
import json
import os
import re
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

REPOSITORY = Path(__file__).resolve().parents[2]
# Only a hang should reach this, even on two busy cores.
PATIENCE_S = 600


class MountedCluster:
    """The `pactfs` on PATH runs it. Every command gets `environment`."""

    def __init__(self, *flags: str):
        self.flags = flags
        # Not below pytest's own folder, which tasks under accounts could not enter.
        self.folder = Path(tempfile.mkdtemp(prefix="pactfs-test-"))
        self.folder.chmod(0o755)
        self.files = self.folder / "files"
        self.environment = {**os.environ, "PACTFS_CLUSTER": str(self.folder / "cluster/client.toml")}

    def __enter__(self) -> "MountedCluster":
        self.nodes("up", *self.flags)
        self.files.mkdir()
        self.mount = subprocess.Popen(["pactfs", "mount", self.files], env=self.environment)
        eventually(self.files.is_mount)
        return self

    def __exit__(self, *_: object) -> None:
        self.mount.terminate()
        self.mount.wait(PATIENCE_S)
        self.nodes("down")
        self.files.rmdir()
        shutil.rmtree(self.folder)

    @contextlib.contextmanager
    def another_mount(self, *flags: object) -> Iterator[Path]:
        files = Path(tempfile.mkdtemp(dir=self.folder))
        files.chmod(0o755)
        mount = self.start("pactfs", "mount", *flags, files, stdout=None)
        try:
            eventually(files.is_mount)
            yield files
        finally:
            mount.terminate()
            mount.wait(PATIENCE_S)

    def start(self, *command: object, **options: Any) -> "subprocess.Popen[str]":
        options = {"env": self.environment, "stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, **options}
        return subprocess.Popen(list(map(str, command)), text=True, **options)

    def run(self, *command: object, code: int = 0, **options: Any) -> str:
        return finish(self.start(*command, **options), code)

    def json(self, *arguments: object) -> Any:
        return json.loads(self.run("pactfs", "--json", *arguments, stderr=None))

    def nodes(self, verb: str, *arguments: str) -> None:
        self.run("pactfs", "cluster", verb, "--dir", self.folder / "cluster", *arguments)

    def run_guide(self, page: str) -> str:
        """Runs its ```sh blocks as one script, from the repository's root, with the mount in $FILES."""
        text = (REPOSITORY / "docs/guides" / page).read_text()
        script = "".join(re.findall(r"^```sh\n(.*?)^```", text, re.M | re.S))
        return self.run(
            "bash", "-euo", "pipefail", "-c", script, cwd=REPOSITORY, env={**self.environment, "FILES": str(self.files)}
        )


def finish(process: "subprocess.Popen[str]", code: int = 0) -> str:
    output, _ = process.communicate(timeout=PATIENCE_S)
    assert process.returncode == code, output
    return output


def eventually(probe: Callable[[], Any]) -> Any:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := probe()):
        assert time.monotonic() < deadline, "it never came true"
        time.sleep(0.05)
    return found
