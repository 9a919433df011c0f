# A write through a transaction's mount left the file's version unchanged until the commit

**Showed.** Under `pactfs run --mount`, `stat --json` gives the same `version` before and after a program has rewritten the file through the mount.

**Cause.** `Stat::edits` left out the mount's edits, since the mount uses it to tell commands' edits from its own.

**Fix.** It counts them for a caller that asks for the version, which the mount never does. So no second count and no new format is needed.

**Test.** `mount::commands_beside::each_write_through_the_mount_gives_a_new_version`.

**Found by.** Reading, while [its sibling](own-write-leaves-version-unchanged.md) was mended.
