"""Uses a cluster from this machine, and records what is sent and what comes back, until it is killed. It needs root.

Start it again with the same arguments after a power cut. When all are dead and the cluster is well, run each with --last.
"""

import argparse
from pathlib import Path

from machines.last import read_all
from machines.load import Load
from machines.machine import Machine

parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
parser.add_argument("--number", type=int, required=True, help="this machine's, from 1. Its datanode is dnNUMBER")
parser.add_argument("--machines", type=int, required=True, help="how many record")
parser.add_argument("--keys", type=Path, required=True, help="the folder of `pactfs init`, after `prepare keys`")
parser.add_argument("--clock", required=True, metavar="HOST:PORT", help="where `machines.clock` runs")
parser.add_argument("--record", type=Path, required=True, help="a folder that no power cut harms")
parser.add_argument("--mounts", type=Path, required=True, help="a folder for its mounts, which every account can reach")
parser.add_argument("--datanode", default="127.0.0.1:7003", metavar="HOST:PORT", help="this machine's, for its metrics")
parser.add_argument("--port", type=int, default=7006, help="for the gateway that it starts")
parser.add_argument("--last", action="store_true", help="read this machine's share of everything, and exit")

if __name__ == "__main__":
    machine = Machine(parser.parse_args())
    if machine.options.last:
        read_all(machine)
    else:
        Load(machine).run()
