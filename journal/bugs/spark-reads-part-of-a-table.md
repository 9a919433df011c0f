# Spark used its own code through a link or a bind mount

**Showed.** Through a symbolic link, a folder that could not be listed was read as empty. Under a bind mount, writes were not atomic.

**Cause.** A path counted as pactfs's only by its name, and a mount only if it showed the root. `exists` also took an outage for an answer.

**Fix.** Links are followed, even into a mount that does not answer. A bind mount's folder is read from the table of mounts. Reading without `MountFileSystem` is refused.

**Cost.** That refusal.

**Test.** `test_a_listing_during_overwrites_is_never_part_of_a_folder` and `test_a_failed_overwrite_through_a_bind_mount_leaves_the_old_table`.

**Found by.** [A review](../reviews/mount-and-integrations.md).
