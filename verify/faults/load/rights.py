"""Users try one another's files, as their modes and ACLs change. `checker/rights.py` knows what POSIX would allow.

N/top/sub/file    all the owner's, with modes drawn at random, and some with an ACL. Everybody may write in `N` itself
"""

import content
from load.transaction import GIVE_UP_S
from record import now

OWNER = "bob"
FOLDER_MODES = [0o777, 0o777, 0o775, 0o770, 0o755, 0o750, 0o711, 0o700, 0o555]
FILE_MODES = [0o666, 0o664, 0o644, 0o644, 0o640, 0o600, 0o444]


class Interrupted(Exception):
    """A fault has left the modes in doubt."""


class Trespass:
    def __init__(self, load, folder, draw):
        self._load, self._folder, self._draw = load, folder, draw
        self._paths = dict(top=f"{folder}/top", sub=f"{folder}/top/sub", file=f"{folder}/top/sub/file")
        self._owner, self._visitor = load.users[OWNER], load.users[draw.choice([OWNER, "cy", "cy", "eve", "eve"])]
        self._snapshot = folder.replace("/", "-").strip("-")
        self._secret = b"secret %d" % draw.getrandbits(64)
        self._modes, self._acls, self._tries = {}, {}, []

    def perform(self):
        start = now()
        try:
            self._build()
            self._try_live()
            then = dict(then=dict(self._modes), acls_then=dict(self._acls))
            self._require(self._visitor.program, "snapshot", "create", self._snapshot)
            parts = self._draw.sample(list(self._paths), self._draw.randint(1, 2))
            self._change_modes(parts, mask=self._draw.choice([0o777, 0o770, 0o700]))
            self._try_live()
            self._try_snapshot(then)
            self._try_removal()
            self._try_snapshot(then)
        except Interrupted:
            pass
        visitor = self._visitor.name
        self._load.recorder.add("rights", start=start, path=self._folder, owner=OWNER, user=visitor, tries=self._tries)
        self._load.program.run("snapshot", "delete", self._snapshot)
        self._load.remove(self._folder)

    def _build(self):
        self._owner.insist("mkdir", path=self._paths["sub"], parents=True)
        self._owner.insist("write", path=self._paths["file"], offset=0, data=self._secret)
        self._require(self._owner.program, "chmod", "777", self._folder)
        self._change_modes(self._paths)

    def _change_modes(self, parts, mask=0o777):
        for part in parts:
            self._modes[part] = self._draw.choice(FILE_MODES if part == "file" else FOLDER_MODES) & mask
            self._require(self._owner.program, "chmod", f"{self._modes[part]:o}", self._paths[part])
            # An ACL is refused before an upgrade is finalized, which would end the visit with nothing tried.
            if part in self._acls or self._draw.random() < 0.4 and self._load.has_newest_format():
                self._set_acl(part)

    def _set_acl(self, part):
        """Names the visitor, or the group that is not the owner's. The mode stays, and its middle digit is the mask."""
        named = self._draw.choice([f"u:{self._visitor.name}", f"g:{content.GROUPS['eve']}"])
        acl = self._acls.get(part, {}) | {"g:": self._draw.choice([0, 5, 7]), named: self._draw.choice([0, 4, 5, 7, 7])}
        self._acls[part] = acl
        entries = [f"{whom}:{bits}" for whom, bits in acl.items()] + [f"m::{self._modes[part] >> 3 & 7}"]
        self._require(self._owner.program, "setfacl", "-m", ",".join(entries), self._paths[part])

    def _try_live(self):
        file, copy = self._paths["file"], f"{self._folder}/copy-{len(self._tries)}"
        self._note("read", self._visitor.call("read", path=file))
        self._note("list", self._visitor.call("list", path=self._paths["sub"]))
        self._note("write", self._visitor.call("write", path=file, offset=0, data=self._secret))
        self._note("copy", self._visitor.call("clone", from_=self._paths["top"], to=copy))

    def _try_removal(self):
        reply = self._visitor.call("remove", path=self._paths["top"], recursive=True)
        if reply.get("error") not in (None, "denied"):
            raise Interrupted
        self._note("remove", reply, survived=self._owner.insist("stat", path=self._paths["file"])["ok"])

    def _try_snapshot(self, then):
        start = now()
        code, output, said = self._visitor.program.run("cat", "--at", self._snapshot, self._paths["file"])
        error = None if code == 0 else "unavailable" if now() > start + GIVE_UP_S else "denied"
        self._note("snapshot", dict(error=error, data=output, message=said.decode(errors="replace")), **then)

    def _note(self, what, reply, **more):
        got = dict(error=reply.get("error"), message=reply.get("message"), secret=reply.get("data") == self._secret)
        self._tries.append(dict(what=what, modes=dict(self._modes), acls=dict(self._acls), **got, **more))

    def _require(self, program, *words):
        if program.run(*words)[0] != 0:
            raise Interrupted


def merge_parents(load, folder, draw):
    """Open transactions all make the same missing parents, put a file there, and only then commit."""
    start, parent, label = now(), f"{folder}/made/by/all", f"merge-{draw.getrandbits(48)}"
    load.users[OWNER].insist("mkdir", path=folder, parents=True)
    if load.users[OWNER].program.run("chmod", "777", folder)[0] == 0:
        users = draw.choice([[OWNER] * 3, [OWNER, OWNER, "eve"], ["eve", "cy", OWNER]])
        writers = [(load.users[user].batch(), f"{label}-{n}") for n, user in enumerate(users)]
        errors = []
        for n, (batch, txn) in enumerate(writers):
            write = dict(path=f"{parent}/{n}", offset=0, data=content.element(n))
            steps = [("begin", {}), ("mkdir", dict(path=parent, parents=True)), ("write", write)]
            replies = (batch.call(op, txn=txn, **fields) for op, fields in steps)
            errors.append(next((reply["error"] for reply in replies if not reply["ok"]), None))
        load.rest(draw.choice([0, 0, 1]))
        for n, (batch, txn) in enumerate(writers):
            reply = batch.call("abort" if errors[n] else "commit", txn=txn)
            errors[n] = errors[n] or reply.get("error")
        names = load.insist("list", path=parent).get("names", [])
        load.recorder.add("merge", start=start, path=folder, users=users, errors=errors, names=names)
    load.remove(folder)
