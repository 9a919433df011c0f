# Two machines' exports to one shared folder mixed two moments

**Showed.** An older export put its files over those of a newer one that had exited 0.

**Cause.** Exports take turns by record locks on folders, which other machines do not see.

**Fix.** Fencing. An export keeps a token in its top, and a later one replaces or removes that. The older checks it before each rename, and fails. One that meets another's token or draft walks the tree again, since its listing may be out of date. A lock on a file would have let a paused machine hold up all others, and some shared filesystems have no locks.

**Cost.** Two more opens for each file that is copied, and a second walk after a killed export. An export that may not write in its top has no token, and so cannot be fenced. It was tested on two mounts of pactfs, and not on NFS.

**Test.** `an_export_undoes_none_that_another_machine_has_finished_meanwhile`.

**Found by.** Reading the fix for overlapping exports.
