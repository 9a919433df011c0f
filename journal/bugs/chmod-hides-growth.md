# For a second after `chmod` or `O_TRUNC`, `sendfile` and mappings miss another mount's growth

**Gone** with [the new mount](../versioned-mount.md), by its rules 1 and 4. The test is `mount::growth::a_file_grows_for_all_though_a_living_thread_has_changed_its_mode`. What follows is about the old mount.

**Showed.** After a `chmod`, `sendfile` saw each of another mount's appends only after 1.0 s. A random check once died of `SIGBUS` in reading a mapping 0.5 s after the growth.

**Cause.** The kernel takes the size in the answer to such a call however late that is, and zeroes what lies beyond. So the mount raises no size until that thread has been heard from again, or has ended, or has had a second.

**Fix.** None, and none was tried. `/proc` could often tell that the call has returned, where the mount may trace the thread. A wrong guess would put zeros in place of data.

**Test.** `bugs/open/chmod-hides-growth`.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the mount's fixes.
