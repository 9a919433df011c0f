# A restore stops a client that changed nothing (open)

**Showed.** Minor. New: the older program lets this client go on. It takes a restore of the metadata, or an accepted rollback. After the backup a client only makes sure that a folder exists, as `makedirs(exist_ok=True)` does. The folder is older than the backup. After the restore each of its commits fails as `corrupt`, and it is told that earlier ones were undone. Nothing is lost.

**Cause.** The client notes a mark if an operation could write (`has_effect` in crates/access/client/src/txn/request_log.rs), and not if it did.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/restore-stops-a-client-that-changed-nothing), which is expected to fail.

**Found by.** An independent test of the fixes to restores.
