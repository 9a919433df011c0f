# Under `run --mount`, a read-only mapping misses a command's changes

**Gone** with [the new mount](../versioned-mount.md), by its rule 1, which makes it the contract. The test is `mount::commands_beside::a_reader_keeps_its_version_whatever_commands_do`. What follows is about the old mount.

**Showed.** A program mapped a file that it had opened with `O_RDONLY`, and ran `pactfs write` and `pactfs truncate` on it. 3 s later the mapping still showed the old bytes, in every run. With `O_RDWR` it showed the new ones. `654ad15` shows it too.

**Cause.** By reading: `settle_for_participants` reopens only the files that a mapping may store to, and nothing polls a file's pages in a transaction.

**Fix.** None, and none was tried. It might reopen every open file that has pages, which would slow each command beside many open files.

**Test.** `bugs/open/read-only-mapping-misses-command`.

**Cost.** None.

**Attempt to break it.** None yet.

**Found by.** An independent tester of the mount's fixes.
