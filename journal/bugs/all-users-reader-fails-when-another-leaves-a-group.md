# With `--all-users`, a reader failed when another user left a group

**Showed.** An account got `ESTALE` in the middle of a file that had been replaced.

**Cause.** A version was pinned once, in its first reader's session, which ends when that user leaves a group or is revoked.

**Fix.** A descriptor that reads another user's pin keeps one of its own, from its `open`, and from its first request after the node has moved on. It falls back on that (`reading.rs`).

**Cost.** One more request for such an `open`. [One case was mended later](reader-of-a-grown-file-fails-when-another-leaves-a-group.md).

**Test.** `mount::all_users::a_reader_keeps_its_version_when_the_one_who_opened_it_first_leaves_a_group`.

**Found by.** An independent test of the clients.
