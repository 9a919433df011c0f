# Removing a second link reopened a closed file in a snapshot

**Showed.** A file that had been moved to a private folder could be read in a snapshot again once another of its names was removed. And an
owner could not restore her file if its last link had been in another's private folder.

**Cause.** One row for each file said what had last happened to any of its names.

**Fix.** While a file has other names, a removal does not replace the record of the name that it was last given. If that name is itself
gone, the file is only its owner's. The owner of a file that has lost one of several names can always reach it.

**Test.** New cases in `namespace/snapshots.rs`, and `anothers_link_does_not_keep_an_owner_from_restoring_her_file`, which was seen to fail
without the fix. The reproduction now exits 0.

**Cost.** The rows of fates change, within format 5. A colleague may be refused a removed name although the file is open under another. A
file whose links are all older than the snapshots, and none moved since, is still judged by the name that was last removed.

**Attempt to break it.** The second recorder found that [it closed files that were open](removed-link-closes-file-in-snapshot.md), which is
fixed. An independent review reran the reproduction. By reading, a file whose links are all older than the snapshots is given only to those
who could read it just before a removal, as promised.

**Found by.** The independent reviews of `e9bd3a6`.
