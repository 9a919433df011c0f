# A young namenode folder of the last format was accepted, and misread

**Showed.** Namenodes started on the folders of a cluster that 4b73d99 had run for a few seconds. They wrote in them, and then the coordinator panicked on a row that it could not decode.

**Cause.** The rows' format had changed, and only the store said so. A store that has never been flushed names no format, and the log, which held all the rows, still had the old name.

**Fix.** The log has a new format too. The build now fails if the store's format changes and the log's is not looked at.

**Test.** `an_old_namenode_folder_is_refused_though_all_its_rows_are_in_its_log`, in `crates/app/cli/tests/program/old_folders.rs`. Without the fix, a namenode started by hand on the test's folder ran on. With it the real folders were refused, and unchanged.

**Cost.** The log's format is 4, and every earlier one is refused.

**Attempt to break it.** An independent review killed the namenodes of a young cluster of 4b73d99, and started this program on two of their folders. Both were refused, no name or byte in them changed,
and the old program then served its file again.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
