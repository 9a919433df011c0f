# A descriptor opened with `O_RDWR` and `O_TRUNC` could not read after another mount's rename

**Showed.** In an independent review's random calls, its first read gave `ESTALE`.

**Cause.** [Committing `O_TRUNC` at once](late-truncate-wipes-confirmed-append.md) outdates the file's snapshot. A new one was taken only for readers, and
the descriptor that was being opened did not count yet.

**Fix.** The open takes one.

**Test.** `mount::open_files::one_who_truncated_a_file_in_opening_it_reads_on_after_another_renames_it` failed without the fix, and passes now. The random
calls no longer meet it.

**Cost.** One more request for such an open.

**Attempt to break it.** An independent review opened a file so, renamed it on another mount and read it. It then removed the new name, and went on
writing and reading through four failovers. Every read was right. It did not race the rename with the open.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
