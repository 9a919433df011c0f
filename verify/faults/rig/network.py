"""A network namespace for each host, joined by a bridge that only this process and its children can see."""

import contextlib
import itertools
import random
import subprocess
import sys
from pathlib import Path

from rig.shell import shell

SUBNET = "192.0.2"


class Loopback:
    """What can be had without root: an address for each host, and no faults."""

    def __init__(self):
        self._subnet = f"127.{random.randrange(1, 255)}.{random.randrange(255)}"
        self._addresses = {}

    def add(self, host):
        self._addresses[host] = f"{self._subnet}.{len(self._addresses) + 2}"

    def address(self, host):
        return self._addresses[host]

    def prefix(self, _host):
        return []


class Bridged:
    """Make this only after leaving the machine's own network and mount namespaces."""

    def __init__(self, folder):
        self._folder = folder
        self._addresses = {}
        self._tables = itertools.count()
        setup = f"link set lo up\nlink add hub type bridge\naddr add {SUBNET}.1/24 dev hub\nlink set hub up\n"
        shell("ip", "-batch", "-", stdin=setup)

    def add(self, host):
        address = self._addresses[host] = f"{SUBNET}.{len(self._addresses) + 2}"
        handle = self._folder / f"{host}.net"
        handle.touch()
        shell("unshare", f"--net={handle}", "true")
        wire = f"link add name to-{host} type veth peer name eth0 netns {handle}\nlink set to-{host} master hub up\n"
        shell("ip", "-batch", "-", stdin=wire)
        setup = f"link set lo up\naddr add {address}/24 dev eth0\nlink set eth0 up\n"
        shell(*self.prefix(host), "ip", "-batch", "-", stdin=setup)

    def address(self, host):
        return self._addresses[host]

    def prefix(self, host):
        return ["nsenter", f"--net={self._folder / host}.net"]

    def cut(self, senders, receivers):
        """Silently drops all that `senders` send to `receivers`."""
        sources = ", ".join(map(self.address, senders))
        return self._drop(receivers, f"ip saddr {{ {sources} }}")

    @contextlib.contextmanager
    def unplug(self, host):
        """Takes a host off the bridge, so that this process cannot reach it either."""
        shell("ip", "link", "set", f"to-{host}", "nomaster")
        try:
            yield
        finally:
            shell("ip", "link", "set", f"to-{host}", "master", "hub")

    def lose(self, host, percent):
        """Drops some of the packets that reach a host."""
        return self._drop([host], f"iifname eth0 numgen random mod 100 < {percent}")

    @contextlib.contextmanager
    def delay(self, host, seconds):
        """Holds each packet that a host sends for between half of `seconds` and all of it, which also reorders them."""
        command = [*self.prefix(host), sys.executable, Path(__file__).with_name("delay_line.py"), SUBNET, str(seconds)]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as line:
            if not line.stdout.readline():
                raise OSError("the delay line did not start")
            yield

    @contextlib.contextmanager
    def throttle(self, host, mbit):
        """Limits what a host sends."""
        limit = ["tbf", "rate", f"{mbit}mbit", "burst", "128kb", "latency", "20ms"]
        shell(*self.prefix(host), "tc", "qdisc", "add", "dev", "eth0", "root", *limit)
        yield
        shell(*self.prefix(host), "tc", "qdisc", "delete", "dev", "eth0", "root")

    @contextlib.contextmanager
    def _drop(self, hosts, match):
        table = f"fault{next(self._tables)}"
        rules = f"table ip {table} {{\nchain input {{\ntype filter hook input priority 0;\n{match} drop\n}}\n}}\n"
        with contextlib.ExitStack() as undo:
            for host in hosts:
                shell(*self.prefix(host), "nft", "-f", "-", stdin=rules)
                undo.callback(shell, *self.prefix(host), "nft", "delete", "table", "ip", table)
            yield
