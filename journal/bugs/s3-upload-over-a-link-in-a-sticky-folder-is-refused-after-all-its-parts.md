# An upload over a link in a sticky folder is refused after all its parts (open)

**Showed.** New: the older program completed this upload, in place. It takes a multipart upload over a colleague's link in a sticky folder. The upload begins, every part is taken, and only its completion is refused.

**Cause.** `Target::check_rights` (crates/access/gateway/src/s3/target.rs) asks for the right to write the folder, and overlooks the sticky bit.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/s3-upload-over-a-link-in-a-sticky-folder-is-refused-after-all-its-parts), which is expected to fail.

**Found by.** An independent test of the gateway's fixes.
