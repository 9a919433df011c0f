# A reader's mapping kept an idle writer's lease

**Showed.** Other mounts got `EBUSY`.

**Cause.** The fix for `mprotect` counted every shared mapping.

**Fix.** It counts those that `smaps` says may be made writable.

**Cost.** None that we know of.

**Test.** `mount::losses::a_mapping_of_a_read_only_descriptor_keeps_no_lease`.

**Found by.** A second independent test of [the fixes to the mount](../mount-rules.md).
