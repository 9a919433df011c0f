"""The gateways of `--gateways`. Each shares a client's network, and so its cuts, but not its clock, by which requests are dated.

They are killed and paused from dice of their own, so a seed deals the other nodes what it does without them.
"""

import signal
from random import Random
from typing import Any

from load.s3 import PORT
from record import now
from rig.cluster import CLIENTS, Node
from rig.faults import LONG_PAUSE_S
from rig.shell import shell

HOSTS = CLIENTS[1:]


class Gateways:
    def __init__(self, cluster: Any) -> None:
        self._cluster, self._nodes = cluster, []
        self.addresses = [cluster.network.address(host) for host in HOSTS]

    def start(self, load: Any) -> None:
        """Only once format 8 is in force."""
        keys = self._cluster.operators_keys()
        self.certificate, private_key = keys / "gateways.pem", keys / "gateways.key"
        names = ["-subj", "/CN=gateway", "-addext", "subjectAltName=" + ",".join(f"IP:{it}" for it in self.addresses)]
        files = ["-out", self.certificate, "-keyout", private_key]
        shell("openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", *names, *files)
        for number, (host, address) in enumerate(zip(HOSTS, self.addresses), 1):
            while not (file := keys / f"nodes/gw{number}.toml").exists():
                load.program.run("node", "add", "--dir", keys, "gateway", file.stem)
                load.rest(0.1)
            command = [*self._cluster.network.prefix(host), load.program.path, "gateway", "--config", file, "--threads", 2]
            command += ["--listen", f"{address}:{PORT}", "--tls-cert", self.certificate, "--tls-key", private_key]
            self._nodes.append(Node(file.stem, "gateway", list(map(str, command)), None, load.recorder))
            self._nodes[-1].start()

    def disturb(self, draw: Random, load: Any) -> None:
        load.rest(draw.uniform(2, 12))
        for node in self._nodes:
            node.revive()
        node, start, pause_s = draw.choice(self._nodes), now(), draw.choice([0] * 6 + [0.5, 0.5, 3, 3, LONG_PAUSE_S])
        if pause_s:
            node.pause()
            load.rest(pause_s)
            node.resume()
        else:
            node.stop(signal.SIGKILL)
            load.rest(draw.uniform(0, 1))
            node.start()
        load.recorder.add("gateway_fault", kind="pause" if pause_s else "kill", node=node.name, start=start)

    def close(self) -> None:
        for node in self._nodes:
            node.kill()
