"""A program that speaks the `pactfs batch` protocol, but does each request with system calls on a mount.

It is a process of its own because a process that forks closes its files in the child, and on a mount that commits them.
Its argument is the mount's folder; with none it uses `$PACTFS_MOUNT`.
"""

import base64
import contextlib
import errno
import json
import os
import subprocess
import sys
import threading
import time

ERRORS = {errno.ENOENT: "not_found", errno.EEXIST: "exists"}
_replying = threading.Lock()


def enter(folder):
    """Returns a descriptor of a mount. Through it a dead mount gives errors, and never the empty folder beneath."""
    with contextlib.suppress(FileNotFoundError):
        root = os.open(folder, os.O_PATH)
        if os.fstat(root).st_dev != os.stat(os.path.dirname(folder)).st_dev:
            return root
    raise OSError(errno.ENOTCONN, "not mounted")


@contextlib.contextmanager
def opened(path, flags, folder=None):
    file = os.open(path, flags, 0o644, dir_fd=folder)
    try:
        yield file
    finally:
        os.close(file)


def read_on(file, offset=0, length=1 << 30):
    data = b""
    while len(data) < length and (more := os.pread(file, min(length - len(data), 1 << 18), offset + len(data))):
        data += more
    return data


def write_all(file, data):
    while data:
        data = data[os.write(file, data) :]


def perform(op, path="", data="", offset=0, length=1 << 30, hold_s=0, **fields):
    """`hold_s` keeps an append uncommitted for a while, so that faults find it so."""
    path, data = f".{path}", base64.b64decode(data)
    match op:
        case "append":
            with opened(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND) as file:
                write_all(file, data)
                time.sleep(hold_s)
        case "write":
            with opened(path, os.O_WRONLY) as file:
                os.lseek(file, offset, os.SEEK_SET)
                write_all(file, data)
                if offset % 2:
                    os.fsync(file)
        case "read":
            with opened(path, os.O_RDONLY) as file:
                return {"data": base64.b64encode(read_on(file, offset, length)).decode()}
        case "create":
            os.close(os.open(path, os.O_WRONLY | os.O_CREAT | os.O_EXCL, 0o644))
        case "truncate":
            os.truncate(path, fields["size"])
        case "stat":
            stat = os.stat(path)
            return {"size": stat.st_size, "links": stat.st_nlink}
        case "list":
            return {"names": sorted(os.listdir(path))}
        case "rename":
            os.rename(f".{fields['from']}", f".{fields['to']}")
        case "remove":
            os.unlink(path)
        case "clone":
            # A command that is started under a mounted transaction shares it.
            command = [os.environ["PACTFS"], "cp", "-r", fields["from"], fields["to"]]
            if (done := subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True)).returncode:
                raise OSError(errno.EIO, done.stderr.decode(errors="replace"))
    return {}


def serve(perform, describe):
    """Answers each request in a thread of its own."""

    def answer(request):
        try:
            reply = {"ok": True, **perform(**request)}
        except OSError as error:
            reply = {"ok": False, **describe(error), "message": str(error)}
        # With PYTHONUNBUFFERED set, `sys.stdout` drops the rest of a write that a pause has cut short.
        with _replying, open(sys.stdout.fileno(), "w", closefd=False) as replies:
            print(json.dumps({"id": request["id"], **reply}), file=replies)

    for line in sys.stdin:
        threading.Thread(target=answer, args=[json.loads(line)]).start()


if __name__ == "__main__":
    os.fchdir(enter(sys.argv[1] if sys.argv[1:] else os.environ["PACTFS_MOUNT"]))
    serve(perform, lambda error: {"error": ERRORS.get(error.errno, "io"), "errno": error.errno})
