# A resumed `cp --at -r` kept another snapshot's extended attributes

**Showed.** `cp --at tuesday -r` was interrupted. `cp --at monday -r` to the same name then gave a tree with Tuesday's extended attributes.

**Cause.** An empty file or a folder of the draft was taken to be right if its listing was, and listings show no extended attributes.

**Fix.** A copy from a snapshot keeps only a draft's folders, and stamps every one again, removing the extended attributes that it had. An import [still takes them](import-takes-attributes-from-a-snapshots-draft.md).

**Cost.** One more request for each folder. A resumed copy makes empty files and links again, as it did all other files.

**Test.** `a_draft_that_another_snapshot_has_left_gives_none_of_its_extended_attributes`.

**Found by.** An independent test of the operator's tools, on 0.5.0.
