"""A node's storage: a plain folder, or with root a small ext4 filesystem that can fill up, stall and lose power."""

import contextlib
import errno
import fcntl
import os
import shutil
import struct
import subprocess
import time

from rig.shell import shell

EXT4_IOC_SHUTDOWN, WITHOUT_FLUSHING = 0x8004587D, 2


class Folder:
    bays = 0  # If its node has several disks, how many. Each is a folder in `data`.

    def __init__(self, root):
        self.root, self.data = root, root / "data"
        self._backup = root.with_suffix(".backup")
        self.data.mkdir(parents=True)

    def fill_bays(self) -> None:
        """Puts a new disk wherever one is missing."""
        for _ in range(self.bays and self.bays - len(os.listdir(self.data))):
            (folder := self.data / str(time.monotonic_ns())).mkdir()
            (folder / "new-disk").touch()
            shell("sync", folder / "new-disk", folder, self.data)

    def labels(self) -> dict:
        """What names the disks in its bays."""
        return {path: path.read_bytes() for path in self.data.glob("*/owner")}

    def has_backup(self):
        return self._backup.exists()

    def back_up(self):
        """The node must be stopped."""
        shutil.rmtree(self._backup, ignore_errors=True)
        shell("cp", "-a", "--sparse=always", self.data, self._backup)

    def roll_back(self):
        shutil.rmtree(self.data)
        shell("cp", "-a", "--sparse=always", self._backup, self.data)
        shell("sync", "--file-system", self.data)

    def set_foreign_aside(self):
        """Keeps what it holds as another filesystem's, and empties it. The node must be stopped."""
        shell("cp", "-a", "--sparse=always", self.data, self.root.with_suffix(".foreign"))
        self.empty()
        shell("sync", "--file-system", self.data)

    def bring_foreign(self):
        shell("cp", "-a", "--sparse=always", self.root.with_suffix(".foreign"), self.data)

    def empty(self):
        shutil.rmtree(self.data, ignore_errors=True)
        self.data.mkdir(exist_ok=True)

    def corrupt(self, draw, flips):
        """Flips bits in bytes that are in use, in files chosen in proportion to the space that they take."""
        files = {path: size for path, size in self._sizes().items() if os.path.basename(path) != "spare-room"}
        for path in draw.choices(list(files), [size + 1 for size in files.values()], k=flips) if files else []:
            with contextlib.suppress(FileNotFoundError), open(path, "r+b", buffering=0) as file:
                for _ in range(50):
                    at = draw.randrange(os.fstat(file.fileno()).st_size or 1)
                    if any(nearby := os.pread(file.fileno(), 16, at)):
                        os.pwrite(file.fileno(), bytes([nearby[0] ^ 1 << draw.randrange(8)]), at)
                        break

    def used_bytes(self):
        """The space really taken, whatever the node reports."""
        return sum(self._sizes().values())

    def _sizes(self):
        sizes = {}
        for folder, _, names in os.walk(self.data):
            for path in (os.path.join(folder, name) for name in sorted(names)):
                with contextlib.suppress(FileNotFoundError):
                    sizes[path] = os.stat(path).st_blocks * 512
        return sizes


class Volume(Folder):
    def __init__(self, root, size_bytes):
        self._image = root.with_suffix(".img")
        with open(self._image, "wb") as image:
            image.truncate(size_bytes)
        shell("mkfs.ext4", "-q", "-b", 4096, "-m", 0, self._image)
        root.mkdir()
        self.root = root
        self._mount()
        super().__init__(root)
        shell("sync", "--file-system", self.data)

    def cut_power(self):
        """Nothing that is not yet on the disk will reach it. Pause the node first, and kill it before `power_up`."""
        folder = os.open(self.root, os.O_RDONLY)
        try:
            fcntl.ioctl(folder, EXT4_IOC_SHUTDOWN, struct.pack("I", WITHOUT_FLUSHING))
        finally:
            os.close(folder)

    def power_up(self):
        shell("umount", self.root)
        # A mounted transaction has its own copy of every mount. Removing the folder detaches those too.
        self.root.rmdir()
        self.root.mkdir()
        while shell("losetup", "--associated", self._image):
            time.sleep(0.01)
        self._mount()

    def fill(self):
        """Takes all the space that is free now."""
        with open(self.root / "ballast", "ab") as ballast:
            step = 1 << 28
            while step >= 4096:
                try:
                    os.posix_fallocate(ballast.fileno(), os.fstat(ballast.fileno()).st_size, step)
                except OSError as error:
                    if error.errno != errno.ENOSPC:
                        raise
                    step //= 4

    def leave_free(self, free_bytes):
        """Takes all other space, and is undone as `fill` is."""
        with open(self.root / "ballast", "wb") as ballast:
            os.posix_fallocate(ballast.fileno(), 0, max(1, shutil.disk_usage(self.root).free - free_bytes))

    def make_room(self):
        (self.root / "ballast").unlink()
        # Or a power cut would bring the ballast back, with nothing in the record to say so.
        shell("sync", self.root)

    def stall(self, seconds):
        """Blocks all writes for a while. Another process does it, which thaws the disk even if we are killed."""
        script = 'fsfreeze --freeze "$0" && sleep "$1"; fsfreeze --unfreeze "$0"'
        subprocess.run(["sh", "-c", script, self.root, f"{seconds:.3f}"], start_new_session=True, check=True)

    @contextlib.contextmanager
    def frozen(self):
        """Blocks all writes until the `with` block ends, or this process does."""
        script = 'fsfreeze --freeze "$0" && echo frozen && cat; fsfreeze --unfreeze "$0"'
        pipes: dict = dict(stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        with subprocess.Popen(["sh", "-c", script, self.root], start_new_session=True, **pipes) as freezer:
            if not freezer.stdout.readline():
                raise OSError(f"{self.root} could not be frozen")
            yield

    def _mount(self):
        # A long commit interval, so that only an fsync saves anything.
        shell("mount", "-o", "loop,discard,commit=300", self._image, self.root)
