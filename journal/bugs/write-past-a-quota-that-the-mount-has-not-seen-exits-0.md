# A write past a quota that the mount has not seen exits 0 (open)

**Showed.** A full quota. 0.8.0 has it too: these are members of only-close-tells-of-a-quota that remain. `python3 x.py > mount/out` passes a quota of 4 MiB. Every write succeeds, Python exits 0, and the file is empty. A disk refuses the write. It happens if the room was used up in the last 10 s by anything but this mount's writes, such as a copy that shares blocks, a command or a job. It always happens if the file is a colleague's, whose quota it then counts against.

**Cause.** Tree::commit_if_over_quota (crates/access/mount/src/headroom.rs) trusts a report for 10 s, and that has only the writer's own quotas.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/write-past-a-quota-that-the-mount-has-not-seen-exits-0), which is expected to fail.

**Found by.** An independent test of the fixes to the mount.
