"""Which files a copy, a move or a removal takes, and where each goes."""

from __future__ import annotations

import errno
import glob
import os
import posixpath
from collections.abc import Callable, Iterable
from typing import Any

from fsspec.implementations.local import LocalFileSystem
from fsspec.utils import stringify_path

from . import errors

_ACL = "system.posix_acl_access"


class Local(LocalFileSystem):
    """For `get` and `put`. Here too, a name that exists is no pattern."""

    def _is_one(self, path: str) -> bool:
        return not glob.has_magic(path) or os.path.lexists(self._strip_protocol(path))

    def _place(self, path: str, _: bool) -> str:
        return str(os.path.realpath(self._strip_protocol(path)))

    def expand_path(self, path: str, recursive: bool = False, maxdepth: int | None = None, **_: Any) -> list[str]:
        is_one = self._is_one(path)
        tops = [named(self, path)] if is_one else self.glob(path, maxdepth)
        if not tops:
            raise errors._of("not_found", f"nothing matches {path}")
        depth = maxdepth if is_one or maxdepth is None else maxdepth - 1
        beneath = [self.find(top, depth, withdirs=True) for top in tops if recursive and depth != 0]
        return sorted(set(tops).union(*beneath))


def places(
    origin: Any, path1: Any, destination: Any, path2: Any, recursive: bool, maxdepth: int | None, **options: Any
) -> tuple[list[str], list[str]]:
    """What a copy or a move takes, and where each goes.

    fsspec's rules, but for those by which files replace one another unasked. It flattens a folder that is given in a
    list or as a `Path`, and spills into the target one that has a name like `a[1]`. Its tests demand that a pattern's
    only match be spilled too, so that is refused where it would do harm.
    """
    is_list = not isinstance(path1, (str, os.PathLike))

    def expand(path: str) -> list[str]:
        found: list[str] = origin.expand_path(path, recursive, maxdepth, **options)
        return found if is_list or (recursive and maxdepth is None) else [it for it in found if not origin.isdir(it)]

    if not isinstance(path2, (str, os.PathLike)):
        sources = list(path1) if is_list else expand(stringify_path(path1))
        targets = list(path2)
        for source, target in zip(sources, targets, strict=True):
            if stringify_path(target).endswith("/") and not origin.isdir(source):
                check_may_name_file(target)
        return _checked(origin, sources, destination, targets, **options)
    folder = destination._strip_protocol(path2)
    into = is_list or stringify_path(path2).endswith("/") or destination.isdir(folder)
    sources_of: dict[str, str] = {}
    for path in map(stringify_path, path1 if is_list else [path1]):
        name, found = origin._strip_protocol(path), expand(path)
        base, spills = posixpath.commonpath(found or [name]), False
        if origin._is_one(path):
            base = base if not into else name if path.endswith("/") and not is_list else posixpath.dirname(name)
        elif found == [base] or (is_list and base in found):
            base = posixpath.dirname(base)
        else:
            spills = base in found and not name.startswith(posixpath.join(base, ""))
        for source in found:
            target = posixpath.join(folder, source[len(base) :].lstrip("/")).rstrip("/") or "/"
            if sources_of.setdefault(target, source) != source:
                raise errors._of("invalid", f"{source} would replace {sources_of[target]} at {target}")
            if spills and destination.isfile(target):
                message = f"{path} matches only {base}, whose content would replace {target}; name the folder instead"
                raise errors._of("invalid", message)
    return _checked(origin, list(sources_of.values()), destination, list(sources_of), **options)


def _checked(
    origin: Any, sources: list[str], destination: Any, targets: list[str], follow_links: bool = True
) -> tuple[list[str], list[str]]:
    """Refuses if one file would replace another of them, however their names are spelled."""
    written: dict[str, tuple[str, str]] = {}
    for source, target in zip(sources, targets) if len(sources) > 1 else ():
        if follow_links and origin.isdir(source):
            continue
        taken, place = origin._place(source, follow_links), destination._place(target, follow_links)
        if origin is destination and written.get(taken, (taken,))[0] != taken:
            raise errors._of("invalid", f"{written[taken][1]} would replace {source} before that is read")
        if written.setdefault(place, (taken, source))[0] != taken:
            raise errors._of("invalid", f"{source} would replace {written[place][1]} at {target}")
    return sources, targets


def named(fs: Any, path: Any) -> str:
    """A final slash says that it is a folder. fsspec drops it."""
    name: str = fs._strip_protocol(path)
    if stringify_path(path).endswith("/") and fs.isfile(name):
        check_may_name_file(path)
    return name


def check_removable(paths: Any) -> None:
    """The coordinator refuses `/results/.` too, but fsspec would first take what is in it, name by name."""
    for path in map(stringify_path, paths if isinstance(paths, list) else [paths]):
        if posixpath.basename(path.rstrip("/")) == ".":
            raise errors._of("invalid", f"{path} ends in a dot; to remove or move a folder, call it by its own name")


def make_draft(draft: str, target: str) -> None:
    """An empty local file that is to replace `target`, and lets in no other users."""
    if not os.path.exists(target):
        return open(draft, "xb").close()
    # A rename would replace a file that the user may not write.
    open(target, "ab").close()
    os.close(os.open(draft, os.O_CREAT | os.O_EXCL, 0o600))
    old, acl = os.stat(target), _acl_of(target)
    mode = old.st_mode & 0o7777
    # Only its members may give a file a group, so that is left alone if it decides nothing.
    if acl or mode >> 3 & 0o7 != mode & 0o7:
        try:
            os.chown(draft, -1, old.st_gid)
        except PermissionError:
            # The middle digit would mean other people.
            everybodys = 0 if acl else mode >> 3 & mode & 0o7
            mode, acl = mode & 0o700 | everybodys * 0o11, None
    if acl:
        os.setxattr(draft, _ACL, acl)
    elif _acl_of(draft):
        os.removexattr(draft, _ACL)
    os.chmod(draft, mode)


def _acl_of(path: str) -> bytes | None:
    try:
        return os.getxattr(path, _ACL)
    except OSError as error:
        if error.errno not in (errno.ENODATA, errno.ENOTSUP):
            raise
        return None


def check_may_name_file(path: Any) -> None:
    if stringify_path(path).endswith("/"):
        raise errors._of("not_a_directory", f"{path} ends with a slash, and so cannot name a file")


def stopping_at(is_last: Callable[[str], bool], paths: Iterable[str]) -> list[str]:
    """`paths` with each folder before its content, but for all that lies beneath one that `is_last`."""
    kept: list[str] = []
    beneath = None
    for path in sorted(paths, key=lambda path: path.split("/")):
        if beneath is None or not path.startswith(beneath):
            kept.append(path)
            beneath = f"{path}/" if is_last(path) else None
    return kept
