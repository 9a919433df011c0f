# A snapshot refuses colleagues a file that has lost a second link

**Showed.** `faults/outside` with seed 8205 saw a user refused a file in a snapshot, "closed since the snapshot was made", though nothing had been closed.
It takes a rename after the snapshot, a new link, and the removal of that link. `get -r --at` of the whole tree then fails too. `e9bd3a6` did not do this.

**Cause.** The fix of [hard-link-reopens-file-in-snapshot](hard-link-reopens-file-in-snapshot.md) judges a file by the names that it was
given while there were snapshots. Once those are gone, only its owner may read it under a removed name.

**Fix.** [Keeping eight names](removed-link-closes-file-in-snapshot.md) mended the steps above, but the bug is still open for a file that is
left with only a name older than the snapshot, or one that eight later names have pushed out. Nothing leads from a file to such a name. The
earlier fix stays, since its bug gave a closed file away, and this one only refuses.

**Test.** `bugs/open/snapshot-refuses-file-that-lost-a-link` now renames and removes one of two old names, since its first steps pass and
are in `namespace/snapshots.rs`. It exits 1, and 0 on `e9bd3a6`.

**Cost.** None.

**Attempt to break it.** An independent review found both remaining cases on a real cluster.

Another checked the rewritten script, and found it sound. The old script exits 0, and its steps are two cases of
`what_is_open_or_was_until_its_removal_can_be_read`, in one transaction and in several. The new one exits 1 only on the refusal itself, does so now,
and exits 0 on `e9bd3a6`. It does not show the case of eight later names.
