"""Delays what this network namespace sends, until stdin closes. It stands in for netem, which some kernels lack.

Routes that are more specific than the subnet's own lead into a tun device. Each packet read from there is later sent
on through the real device. The device and its routes go when this process does.
"""

import fcntl
import heapq
import os
import random
import select
import socket
import struct
import subprocess
import sys
import time

TUNSETIFF, IFF_TUN, IFF_NO_PI = 0x400454CA, 0x1, 0x1000


def main(subnet, delay_s):
    tun = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(tun, TUNSETIFF, struct.pack("16sH", b"slow", IFF_TUN | IFF_NO_PI))
    wire = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    wire.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, b"eth0")
    subprocess.run(
        ["ip", "-batch", "-"], input=f"link set slow up\nroute add {subnet}.0/25 dev slow\n", text=True, check=True
    )
    print("ready", flush=True)
    held = []
    while True:
        ready, _, _ = select.select([tun, sys.stdin], [], [], max(0, held[0][0] - time.monotonic()) if held else None)
        if sys.stdin in ready:
            return
        if tun in ready and (packet := os.read(tun, 65536))[0] >> 4 == 4:
            heapq.heappush(held, (time.monotonic() + random.uniform(delay_s / 2, delay_s), packet))
        while held and held[0][0] <= time.monotonic():
            _, packet = heapq.heappop(held)
            wire.sendto(packet, (socket.inet_ntoa(packet[16:20]), 0))


main(sys.argv[1], float(sys.argv[2]))
