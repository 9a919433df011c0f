# Removing an account's leftovers also removed other people's folders

**Showed.** A task made a folder in `/tmp`, and someone else kept results in a closed folder within it. When the task's job ended, those were deleted.

**Cause.** [The worker removed](task-leaves-shared-memory.md) all that was below a name of the account's, with root's rights.

**Fix.** It removes names only from folders that the account owns, as the account could itself. It asks the open folder, so no rename can mislead it.

**Test.** `anothers_folder_within_an_accounts_is_left_alone`, in `crates/app/cli/tests/program/jobs/accounts.rs`. It failed without the fix.

**Cost.** The account's folder then stays, with anything of its own that lies within the other's, and its id does not pass on.

**Attempt to break it.** An independent review had one user's running task keep a closed folder and a loose file in another's open folder in `/dev/shm`, and let the other's job end.
The closed folder stayed whole. The loose file went, as the documents say, and as its folder's owner could have made it. Neither links nor a bind mount led the tidying out of an account's folder.
Races with renames were only read.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
