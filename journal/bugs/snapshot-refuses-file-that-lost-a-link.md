# A snapshot refuses colleagues a file that has lost a second link

**Showed.** `faults/outside` with seed 8205 saw a user refused a file in a snapshot, "closed since the snapshot was made", though nothing had been closed.
It takes a rename after the snapshot, a new link, and the removal of that link. `get -r --at` of the whole tree then fails too. `e9bd3a6` did not do this.

**Cause.** The fix of [hard-link-reopens-file-in-snapshot](hard-link-reopens-file-in-snapshot.md) keeps one name for each file. Once that name is gone,
the file is `Untraced`, and only its owner may read it under a removed name.

**Fix.** None has been tried. The earlier fix stays, since its bug gave a closed file away, and this one only refuses.

**Test.** `bugs/open/snapshot-refuses-file-that-lost-a-link` exits 1 on `649e51e`, and 0 on `e9bd3a6`.

**Cost.** None.

**Attempt to break it.** None yet.
