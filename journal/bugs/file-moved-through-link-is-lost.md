# A failed job loses a file that a task renamed through a link and then moved into its outputs

**Showed.** An independent review of [an earlier fix](renamed-then-moved-file-is-lost.md) went round it so.

**Cause.** By reading, `Footprint::note_unlinked` follows renames by how their paths are spelt, and resolves no links.

**Fix.** None was tried yet. It is open.

**Test.** `bugs/open/file-moved-through-link-is-lost`, which is expected to fail.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
