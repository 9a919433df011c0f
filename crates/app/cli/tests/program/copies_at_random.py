"""Draws trees with groups and ACLs, and copies them in every way that keeps rights. Nobody may read a copy who cannot read its original.

Linux says who may read an original, which lies on the local disk. Run it as root, with the administrator's file.

copies_at_random.py FIRST_SEED SEEDS
"""

import grp
import json
import os
import pwd
import random
import subprocess
import sys

OWNER, GROUPS = "daemon", ["adm", "tty", "disk"]
READERS = {"bin": ["adm"], "sys": ["tty"], "lp": ["tty", "disk"], "games": ["games"]}
AS_OWNER = f"pactfs --cluster {OWNER}.toml"
ON_MOUNT = AS_OWNER + " run --mount -- sh -ec 'cd $PACTFS_MOUNT; %s'"
EDIT = "find .$TO -type f -exec sed -i s/a/b/ {} +"
# What the folder that is copied into passes on.
FOLDERS = {
    "plain": "true",
    "setgid": "pactfs chown :disk $INTO; pactfs chmod 2775 $INTO",
    "shared": "pactfs setfacl -m d:g:games:rwX,d:u:sys:rX $INTO",
}
# Each with the folders in which it promises that. A `cp` or an `import` is meant to be shared as its new folder says.
WAYS = {
    "cp": (AS_OWNER + " cp -r $FROM $TO", ["plain"]),
    "import": (AS_OWNER + " import $LOCAL $TO", ["plain"]),
    "snapshot": (AS_OWNER + " cp --at $SNAPSHOT -r $FROM $TO", [*FOLDERS]),
    "export": ("pactfs export $FROM $LOCAL.out; pactfs import $LOCAL.out $TO", ["plain"]),
    "mount": (ON_MOUNT % "cp -a .$FROM .$TO", [*FOLDERS]),
    "namespace": ("unshare -Urm " + ON_MOUNT % "cp -a .$FROM .$TO", [*FOLDERS]),
    "sed": ("pactfs import $LOCAL $TO; " + ON_MOUNT % EDIT, ["plain"]),
    "sed-in-namespace": ("pactfs import $LOCAL $TO; unshare -Urm " + ON_MOUNT % EDIT, ["plain"]),
}


def sh(script, **variables):
    subprocess.run(["bash", "-ec", script], env=os.environ | variables, check=True, stdout=subprocess.DEVNULL)


def entries(dice):
    named = dice.sample([f"u:{name}" for name in READERS] + [f"g:{name}" for name in [*GROUPS, "games"]], dice.randint(1, 2))
    return [f"{whom}:{dice.choice(['-', 'rx', 'rx'])}" for whom in named]


def draw(dice, top):
    """Makes a local tree, and gives its files."""
    folders = ["", "a", "a/b", "c"]
    files = [os.path.join(folder, name) for folder in folders for name in "wxyz"]
    for folder in folders:
        os.mkdir(f"{top}/{folder}")
    for file in files:
        with open(f"{top}/{file}", "w") as made:
            made.write("a")
    script = []
    for name in files + folders:
        modes = [755, 755, 755, 750, 2750, 705, 2775] if name in folders else [644, 640, 640, 660, 600, 604]
        script.append(f"chown {OWNER}:{dice.choice(GROUPS)} {top}/{name}; chmod {dice.choice(modes) if name else 755} {top}/{name}")
        if name and dice.random() < 0.4:
            script.append(f"setfacl -m {','.join(entries(dice))} {top}/{name}")
        if name in folders and dice.random() < 0.5:
            script.append(f"setfacl -d -m {','.join(entries(dice))} {top}/{name}")
    sh("\n".join(script))
    return files


def reads_on_disk(user, top, files):
    ids = [grp.getgrnam(name).gr_gid for name in READERS[user]]
    script = 'for it; do if test -r "$it"; then echo "$it"; fi; done'
    rights = {"user": pwd.getpwnam(user).pw_uid, "group": ids[0], "extra_groups": ids}
    return set(subprocess.run(["bash", "-c", script, "-", *files], cwd=top, check=True, stdout=subprocess.PIPE, text=True, **rights).stdout.split())


def reads_in_pactfs(user, paths):
    requests = "".join(json.dumps({"id": path, "op": "read", "path": path}) + "\n" for path in paths)
    said = subprocess.run(["pactfs", "--cluster", f"{user}.toml", "batch"], input=requests, stdout=subprocess.PIPE, text=True).stdout
    replies = [json.loads(line) for line in said.splitlines()]
    assert len(replies) == len(paths), said
    return {reply["id"] for reply in replies if reply["ok"]}


def check(seed):
    local, original = f"tree{seed}", f"/{seed}/original"
    files = draw(random.Random(seed), local)
    sh(f"pactfs import {local} {original}; pactfs snapshot create s{seed}")
    copies = []
    for way, (script, folders) in WAYS.items():
        for folder in folders:
            into = f"/{seed}/{way}-{folder}"
            copies.append(f"{into}/copy")
            script_with_folder = f"pactfs mkdir $INTO; pactfs chown {OWNER}:adm $INTO; {FOLDERS[folder]}; {script}"
            sh(script_with_folder, INTO=into, TO=copies[-1], FROM=original, LOCAL=local, SNAPSHOT=f"s{seed}")
    paths = [f"{top}/{file}" for top in [original, *copies] for file in files]
    assert reads_in_pactfs(OWNER, paths) == set(paths), "a copy lacks files"
    faults = []
    for user in READERS:
        allowed, read = reads_on_disk(user, local, files), reads_in_pactfs(user, paths)
        assert {file for file in files if f"{original}/{file}" in read} == allowed, f"seed {seed}: {user} reads other originals than on the disk"
        faults += [f"{user} reads {top}/{file}" for top in copies for file in files if file not in allowed and f"{top}/{file}" in read]
        faults += [f"{user} reads {local}.out/{file}" for file in reads_on_disk(user, f"{local}.out", files) - allowed]
    return faults


for name, groups in {OWNER: GROUPS, **READERS}.items():
    sh(f"pactfs user add {name} --group {','.join(groups)} --out {name}.toml")
first, count = map(int, sys.argv[1:])
sys.exit("\n".join(fault for seed in range(first, first + count) for fault in check(seed)) or None)
