# Removing a second link closed an open file in a snapshot

**Showed.** The second recorder moved a file after a snapshot, linked it and removed the link. A colleague was then refused it in the
snapshot, though nothing had been closed.

**Cause.** [The fix for a reopened file](hard-link-reopens-file-in-snapshot.md) remembered only the last name that a file was given.

**Fix.** The last eight that it still has are remembered, and one that is open is enough. A name in a removed tree opens nothing that lives
on in a closed folder.

**Test.** New cases in `namespace/snapshots.rs` were seen to fail without the fix. The same steps as commands were refused before, and are
not now.

**Cost.** The rows of fates change again, within format 5. A colleague is still refused a removed name if all the names that a file has left
are older than the snapshots, and it was moved or linked since.

**Attempt to break it.** An independent review ran nine series of moves, links and removals on a real cluster. No closed file was opened. An
open one is [still refused](snapshot-refuses-file-that-lost-a-link.md) in two of them, which `e9bd3a6` allowed: if only a name older than
the snapshot is left, and if nine later links have come and gone.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
