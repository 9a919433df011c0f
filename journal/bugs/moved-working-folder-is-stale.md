# A path that starts in a folder which another mount has moved gives `ESTALE` (open)

**Showed.** `stat` relative to a descriptor of such a folder fails, and so does any relative path in such a working folder. It gave `ENOENT` before
[folder-swap-gives-enoent](folder-swap-gives-enoent.md) was fixed, which was a wrong answer.

**Cause.** The cluster finds folders only by path, and the mount knows only the path by which it last saw this one.

**Fix.** None. A cure needs an operation that finds a folder by its number. The folder works again once the mount has looked up its new name.

**Test.** `bugs/open/moved-working-folder-is-stale`.

**Cost.** None.

**Attempt to break it.** None yet.
