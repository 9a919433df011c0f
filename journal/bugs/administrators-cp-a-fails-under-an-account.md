# An administrator's `cp -a` of a colleague's file failed in a task

**Showed.** `cp` said "preserving permissions: Operation not permitted", and the rule failed.

**Cause.** Once [mounts showed true owners](scripts-cleanup-of-own-files-removes-a-colleagues.md), `cp` gave its copy to the colleague, which an administrator may. The kernel then refused the task's account its permissions.

**Fix.** Only root may give a file to a stand-in number. `cp` goes on after that refusal, as on a disk. An owner whom the machine knows by name [shows there as a stand-in too](half-privileged-cp-p-fails-for-a-known-owner.md), since an administrator's `chown` asks for the true number.

**Cost.** That refusal.

**Test.** `test_a_copy_of_anothers_file_is_the_submitters_though_the_original_is_removed` and the test after it, which failed before.

**Found by.** Snakemake's tests.
