# A script's own command did not wait for its mount

**Showed.** `pactfs write` changed a file that the script had open, whose next write undid that.

**Cause.** They share a client, and a lease let all its client's commits pass.

**Fix.** It lets only a mount's pass, which are those with `ExpectOpen`.

**Cost.** Such a command waits for the mount to give way.

**Test.** `a_lease_holds_back_its_own_clients_commands`, of the namenode. We did not run that test without the fix, but the reproduction failed before and passes now.

**Found by.** An independent test of the mount.
