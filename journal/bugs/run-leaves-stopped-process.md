# `run` could leave a process frozen for ever

**Showed.** After a signal, one of the command's processes stayed stopped and held its output open.

**Cause.** A parent that had not quite stopped died of `SIGTERM` at once. Its child then had another parent, failed the check against reused
ids, and got no `SIGCONT`.

**Fix.** That check now accepts as the parent `run` itself, or any process that it froze.

**Test.** `a_frozen_process_is_terminated_though_its_parent_has_died_since` fails with the fix taken out. The reproduction, which is a race,
left no process in 365 tries.

**Cost.** None.

**Attempt to break it.** An independent review reran the reproduction, and it left no process in 456 tries. Otherwise it only read the fix.

**Found by.** The independent reviews of `e9bd3a6`.
