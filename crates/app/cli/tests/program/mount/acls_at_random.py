"""Makes the same random calls, as several users, on a mount for all users and on tmpfs. Every answer must be the same.

acls_at_random.py MOUNT FIRST_SEED SEEDS CALLS
"""

import collections
import errno
import grp
import os
import pwd
import random
import struct
import sys
import tempfile
from collections.abc import Callable

# The cluster has the same users, in the same groups.
USERS = {"daemon": ["daemon", "adm"], "bin": ["bin", "adm", "tty"], "sys": ["sys", "tty"], "games": ["daemon"]}
UIDS = [pwd.getpwnam(name).pw_uid for name in USERS]
GIDS = sorted({grp.getgrnam(name).gr_gid for names in USERS.values() for name in names})
ACCESS, DEFAULT = "system.posix_acl_access", "system.posix_acl_default"
NO_ID = 2**32 - 1

Call = Callable[[str], object]


def rights(dice: random.Random) -> int:
    return dice.choice([7, 7, 7, 5, 6, *range(8)])


def mode(dice: random.Random) -> int:
    return dice.choice([7, 7, 7, 7, rights(dice)]) << 6 | rights(dice) << 3 | rights(dice)


def acl(dice: random.Random) -> bytes:
    bits = mode(dice)
    named = [(2, uid) for uid in sorted(UIDS) if dice.random() < 0.25] + [(8, it) for it in GIDS if dice.random() < 0.3]
    entries = [(1, NO_ID, bits >> 6), (4, NO_ID, rights(dice)), (32, NO_ID, bits & 7)]
    entries += [(tag, number, rights(dice)) for tag, number in named]
    entries += [(16, NO_ID, bits >> 3 & 7)] if named or dice.random() < 0.3 else []
    return struct.pack("<I", 2) + b"".join(struct.pack("<HHI", tag, it, number) for tag, number, it in sorted(entries))


def described(path: str) -> object:
    stat, names = os.stat(path), sorted(name for name in os.listxattr(path) if name in (ACCESS, DEFAULT))
    return oct(stat.st_mode), stat.st_uid, stat.st_gid, [(name, os.getxattr(path, name).hex()) for name in names]


def draw(dice: random.Random) -> tuple[str, Call]:
    bits, value, name = mode(dice), acl(dice), dice.choice([ACCESS, ACCESS, DEFAULT])
    flags, wanted = dice.choice([os.O_RDONLY, os.O_WRONLY, os.O_RDWR]), dice.randrange(1, 8)
    calls: list[tuple[int, str, Call]] = [
        (6, "mkdir", lambda path: os.mkdir(path, bits)),
        (4, "create", lambda path: os.close(os.open(path, os.O_CREAT | os.O_EXCL | flags, bits))),
        (12, "setfacl", lambda path: os.setxattr(path, name, value)),
        (1, "remove ACL", lambda path: os.removexattr(path, name)),
        (3, "chmod", lambda path: os.chmod(path, bits)),
        (10, "open", lambda path: os.close(os.open(path, flags))),
        (10, "access", lambda path: os.access(path, wanted, effective_ids=True)),
        (4, "list", lambda path: sorted(os.listdir(path))),
        (8, "describe", described),
        (2, "remove", lambda path: os.rmdir(path) if os.path.isdir(path) else os.unlink(path)),
    ]
    [(_, what, call)] = dice.choices(calls, [weight for weight, _, _ in calls])
    return what, call


def answer(user: str, call: Call, path: str) -> object:
    groups = [grp.getgrnam(name).gr_gid for name in USERS[user]]
    os.setgroups(groups)
    os.setegid(groups[0])
    os.seteuid(pwd.getpwnam(user).pw_uid)
    try:
        return call(path)
    except OSError as error:
        return errno.errorcode[error.errno or 0]
    finally:
        os.seteuid(0)


def compare(tops: list[str], seed: int, calls: int, seen: collections.Counter[tuple[str, bool]]) -> None:
    dice = random.Random(seed)
    os.umask(0)
    for top in tops:
        assert answer("daemon", lambda path: os.mkdir(path, 0o777), top) is None
    for number in range(calls):
        path = "/".join(dice.choice("abc") for _ in range(dice.choice([1, 1, 2, 2, 3])))
        user, (what, call) = dice.choice(list(USERS)), draw(dice)
        if what in ("setfacl", "chmod") and os.path.exists(f"{tops[0]}/{path}") and dice.random() < 0.9:
            user = pwd.getpwuid(os.stat(f"{tops[0]}/{path}").st_uid).pw_name
        os.umask(dice.choice([0, 0o022, 0o027, 0o077]))
        kernels, ours = (answer(user, call, f"{top}/{path}") for top in tops)
        assert kernels == ours, f"seed {seed}, call {number}: {user} {what} {path}: Linux has {kernels}, and we {ours}"
        if kernels not in ("ENOENT", "ENOTDIR", "EEXIST", "EISDIR"):
            seen[what, kernels in ("EACCES", "EPERM", False)] += 1


def main(mount: str, first_seed: int, seeds: int, calls: int) -> None:
    seen: collections.Counter[tuple[str, bool]] = collections.Counter()
    with tempfile.TemporaryDirectory(dir="/dev/shm") as tmpfs:
        os.chmod(tmpfs, 0o777)
        for seed in range(first_seed, first_seed + seeds):
            compare([f"{tmpfs}/{seed}", f"{mount}/{seed}"], seed, calls, seen)
    for what in ("mkdir", "create", "setfacl", "chmod", "open", "access", "list", "describe"):
        assert seen[what, True] and seen[what, False], f"{what} was always refused, or never"
    print(sum(seen.values()), "answers,", sum(count for (_, refused), count in seen.items() if refused), "refusals")


if __name__ == "__main__":
    main(sys.argv[1], *map(int, sys.argv[2:5]))
