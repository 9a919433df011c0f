"""The Slurm that is on PATH, with the fastest settings that we have found. It keeps no accounts,
checks no credentials and uses no cgroups, so it must run in a network of its own."""

import os
import shutil
import socket
import tempfile
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager
from pathlib import Path

from rig import Login, running, wait_until

SETTINGS = """
ClusterName=peer
SlurmctldHost={host}(127.0.0.1)
PluginDir={plugins}
AuthType=auth/none
CredType=cred/none
MailProg=/bin/true
StateSaveLocation={folder}/state
SlurmdSpoolDir={folder}/spool-%n
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/slurmd-%n.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/pgid
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,sched_interval=1{scheduling}
Epilog=/bin/true
{nodes}
PartitionName=default_queue Nodes=ALL Default=YES
"""
NODE = "NodeName=node{n} NodeHostname={host} NodeAddr=127.0.0.1 Port={port} CPUs={cores} RealMemory=16000"
# By default it backfills every 30 s, and counts time in minutes.
BACKFILL = ",bf_interval=1,bf_resolution=1,bf_continue"


@contextmanager
def slurm(nodes: int = 1, cores: int = 16, scheduling: str = "") -> Iterator[Login]:
    programs = Path(shutil.which("slurmctld") or "").parent
    plugins = next(programs.parent.glob("lib/*/slurm-wlm"), None)
    if plugins is None:
        raise SystemExit("install Debian's slurmctld, slurmd and slurm-client")
    with tempfile.TemporaryDirectory(prefix="slurm-") as name:
        folder = Path(name)
        settings = folder / "slurm.conf"
        host = socket.gethostname().split(".")[0]
        lines = "\n".join(NODE.format(n=n, host=host, port=17000 + n, cores=cores) for n in range(nodes))
        settings.write_text(SETTINGS.format(host=host, plugins=plugins, folder=folder, nodes=lines, scheduling=scheduling))
        login = Login(folder, {**os.environ, "SLURM_CONF": str(settings)})
        with ExitStack() as undo:
            undo.enter_context(running(["slurmctld", "-D"], folder / "slurmctld.log", login.env, folder))
            for n in range(nodes):
                command: list[str | Path] = ["slurmd", "-D", "-N", f"node{n}", "-d", programs / "slurmstepd"]
                undo.enter_context(running(command, folder / f"slurmd{n}.log", login.env, folder))
            wait_until("Slurm's nodes are idle", lambda: login.sh("sinfo -h -o %t || true") == "idle\n", 60)
            yield login
