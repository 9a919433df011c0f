# A program that opened a file and wrote at once got `ESTALE`, if other mounts did so too

**Showed.** Two programs on each of two mounts opened one file `r+`, wrote a byte and closed it, in a loop. About 1 write in 100 got `ESTALE`, straight after an `open` that had succeeded. 0.6.0 has it too, also for a shell's `>`.

**Cause.** The kernel tries a stale `open` only once more, so the lease must be held from the first try to the second. But it was returned as soon as a sibling had written and closed. And a first try that was found stale before it asked for the lease had none.

**Fix.** Every stale first try of an open for writing in place takes the lease, and that is kept until each has tried again, or for a second (`keep_lease_for_retry`).

**Cost.** If no second try comes, as when the name has just been removed, other writers of that file wait for that second.

**Test.** `mount::recalls::programs_of_two_mounts_that_open_a_file_and_write_at_once_are_not_refused`. It counted 11 refusals in 600 without the fix.

**Retested.** An independent test found the fix incomplete: [appenders of the opener's own mount still outdate it](own-appender-gives-an-opener-a-stale-descriptor.md). The test above has no appender, and counts a refusal only after an open of under 0.1 s. It probably also made [an older deadlock](opener-beside-appenders-jams-a-file.md) more frequent, which is now fixed.

**Found by.** Trying plain uses of [another fix](reopening-program-starves-a-writer.md).
