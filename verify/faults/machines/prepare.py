"""Makes the users, keys and shared files, once, on a new cluster. Its keys go into the filesystem, where recorders find them.

Run `keys` where the folder of `pactfs init` is, before that is copied to the machines. Run `files` once the cluster is up.
"""

import argparse
import json
import subprocess
from pathlib import Path

from machines import layout
from machines.layout import GUEST, GUESTS, OWNER, STRANGER

GROUPS = {OWNER: "owners", GUEST: GUESTS, STRANGER: "strangers"}


def pactfs(keys, user, *arguments, data=b""):
    command = ["pactfs", "--cluster", keys / f"{user}.toml", *arguments]
    return subprocess.run(command, input=data, stdout=subprocess.PIPE, check=True).stdout


def add_users(keys):
    for user, group in GROUPS.items():
        pactfs(keys, "client", "--timeout", "1s", "user", "add", user, "--group", group, "--out", keys / f"{user}.toml")


def make_keys(keys, machines):
    for number in range(1, machines + 1):
        for role in "gateway", "mount":
            pactfs(keys, "client", "node", "add", "--dir", keys, role, f"{role}{number}")
    add_users(keys)


def make_files(keys):
    def owner(*arguments, data=b""):
        return pactfs(keys, OWNER, *arguments, data=data)

    add_users(keys)
    for top in "/check", "/flood":
        pactfs(keys, "client", "mkdir", top)
        pactfs(keys, "client", "chown", f"{OWNER}:{GROUPS[OWNER]}", top)
    owner("mkdir", *(f"/check/{name}" for name in ("lists", "objects", "crowds", "jobs")))
    owner("put", "-", "/check/tasks", data="".join(f"{task}\n" for task in range(layout.JOB_TASKS)).encode())
    for table in range(layout.TABLES):
        owner("put", "-", f"/check/tables/{table}", data=layout.blank_table(table))
    for board in range(layout.BOARDS):
        for name in "v0", "file", "below/file":
            owner("put", "-", f"/check/boards/{board}/{name}", data=layout.board_file(0))
    for gate in range(layout.GATES):
        owner("put", "-", f"/check/gates/{gate}/secret", data=layout.SECRET)
        owner("put", "-", f"/check/gate-versions/{gate}", data=b"0\n")
        owner("chmod", "700", f"/check/gates/{gate}" + ("" if layout.is_folder_gate(gate) else "/secret"))
    # It keeps running, to carry the page, if the scheduler is on another machine.
    with subprocess.Popen(["pactfs", "--cluster", keys / "client.toml", "dashboard", "--json"], stdout=subprocess.PIPE) as page:
        tokens = {"pass": json.loads(page.stdout.readline())["pass"]}
        page.terminate()
    for user in GROUPS:
        tokens[user] = json.loads(pactfs(keys, user, "s3-key", "add", "--json"))
        tokens[user]["link"] = json.loads(pactfs(keys, user, "share", "add", "/check", "--json"))["url"]
    owner("put", "-", "/check/tokens", data=json.dumps(tokens).encode())


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("step", choices=["keys", "files"])
    parser.add_argument("--keys", type=Path, required=True, help="the folder that `pactfs init` wrote")
    parser.add_argument("--machines", type=int, default=1, help="how many will record")
    options = parser.parse_args()
    if options.step == "keys":
        make_keys(options.keys, options.machines)
    else:
        make_files(options.keys)
