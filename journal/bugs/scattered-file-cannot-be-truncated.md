# A file of very many scattered pieces could not be emptied in one step

**Showed.** A file got 210,000 small writes, 64 KiB apart, in 21 transactions. `truncate -s 0` was refused as too large a transaction, and
so was a `put` over it.

**Cause.** A truncation removed every piece's row in its own commit, whose size is limited. A file can outgrow that over several.

**Fix.** An extent's key has an era, and the row of the file's size says which era counts in which stretch. A truncation that would cut off
more than 8,192 extents begins a new era there, and a chore drops the old rows, as it does those of a removed file. Removing, appending to,
reading and snapshotting such a file never depended on its size.

**Test.** `a_file_too_fragmented_to_overwrite_in_one_commit_can_still_be_truncated_and_removed` used to demand the refusal. It now demands
that of an overwrite, and that the truncation works. `a_file_of_more_pieces_than_a_commit_holds_can_be_copied_cut_and_replaced` does so on a
real cluster; without the fixes it fails already at its copy. `any_number_of_extents_can_be_cut_off_at_once` covers readers, snapshots and
the freeing of blocks, and two of the random workloads also run with every truncation beginning an era. The reproduction now exits 0.
`others_commits_pass_a_users_queue_of_long_ones` relied on this refusal, and now gets the same one, after the same scan, by overwriting.

**Cost.** The store's format changes. Each scan of a file's extents first looks up its size. Space that such a truncation frees comes back a
little later, and one that leaves the size as it was still conflicts with whoever has read the size. A file keeps at most 64 eras, which
takes 64 such truncations, each further out than the last. One still further out then works as before. [Only the first two now come cheap](empty-eras-slow-the-sequencer.md). To overwrite more than 200,000 pieces
in one transaction, without truncating, is still refused.

**Attempt to break it.** An independent review cut a file of 150,000 pieces twice in a row on a real cluster, killed the coordinator,
lengthened the file, and read it and a snapshot from before. All was right, and all was freed. The random workload and the simulator's mode
for [copies](scattered-file-cannot-be-copied.md) begin an era at every truncation too. It saw the two tests of the namespace fail without
the fix. By reading, it found that [the search for long cuts had no bound](truncations-scan-without-bound.md).

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
