# An object's stored headers outlive an edit that keeps its size and time (open)

**Showed.** An object's stored headers, such as the MD5 that rclone keeps there, still describe other bytes after an edit that keeps size and time. Two ways are left: the usual safe edit, which writes a new file, gives it the old one's times and attributes (`shutil.copystat`) and renames it into place; and an edit in place, if the file was touched before and gets its time back afterwards. Something rare.

**Cause.** `drop_outdated_headers` in crates/meta/namespace/src/commit.rs removes them only if they name the file's present time, and only from the file that is written.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/s3-metadata-outlives-an-edit-by-rename-or-after-touch), which is expected to fail.

**Found by.** An independent test of the gateway's fixes.
