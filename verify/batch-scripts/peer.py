"""The Slurm that is on PATH, as one node of 16 slots, with the fastest settings that we have found. It keeps no accounts,
checks no credentials and uses no cgroups, so it must run in a network of its own."""

import os
import shutil
import socket
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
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
SlurmdSpoolDir={folder}/spool
SlurmctldPidFile={folder}/slurmctld.pid
SlurmdPidFile={folder}/slurmd.pid
SlurmdParameters=config_overrides
ProctrackType=proctrack/pgid
TaskPlugin=task/none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU
SchedulerParameters=batch_sched_delay=0,sched_min_interval=0,sched_interval=1
Epilog=/bin/true
NodeName=node NodeAddr=127.0.0.1 CPUs=16 RealMemory=16000
PartitionName=default_queue Nodes=node Default=YES
"""


@contextmanager
def slurm() -> Iterator[Login]:
    programs = Path(shutil.which("slurmctld") or "").parent
    plugins = next(programs.parent.glob("lib/*/slurm-wlm"), None)
    if plugins is None:
        raise SystemExit("install Debian's slurmctld, slurmd and slurm-client")
    with tempfile.TemporaryDirectory(prefix="slurm-") as name:
        folder = Path(name)
        settings = folder / "slurm.conf"
        settings.write_text(SETTINGS.format(host=socket.gethostname().split(".")[0], plugins=plugins, folder=folder))
        login = Login(folder, {**os.environ, "SLURM_CONF": str(settings)})
        with (
            running(["slurmctld", "-D"], folder / "slurmctld.log", login.env, folder),
            running(["slurmd", "-D", "-N", "node", "-d", programs / "slurmstepd"], folder / "slurmd.log", login.env, folder),
        ):
            wait_until("Slurm's node is idle", lambda: login.sh("sinfo -h -o %t || true") == "idle\n", 60)
            yield login
