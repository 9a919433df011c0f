# A namenode that was restored from a backup of its running self gave wrong answers

**Showed.** The end of its store was newer than the start. It became a member, and as coordinator read thousands of files wrongly.

**Cause.** As in [lost-page-write-reads-as-zeros](lost-page-write-reads-as-zeros.md): each page was sound, but they were not of one age.

**Fix.** The same check of each page against its parent, so neither an answer nor a checkpoint can rest on such a page. A namenode also reads its
whole disk once after it starts, and `wait-safe` waits for that. `fsck` names a replica that is damaged, or differs from the rest.
Up to 128 MiB are read before it speaks to its peers, so a small store that is damaged is replaced before it joins. Without that step the
reproduction still saw `fsck` report such a member, though none answered wrongly. A larger store may be a member until the reading finds the page.

**Test.** The same test in `store/tests/store/last_copy.rs`, which also requires that a scrub finds each stale page. With the pages checked the
reproduction saw no wrong answer, but `fsck` named a damaged member for 6 of 12 backups, and with the reading at the start for 1 of 11. In the run that we
looked into, that was the first and newest backup, and the namenode took its checkpoint only after `fsck` had named it. With
[damaged-namenode-is-admitted](damaged-namenode-is-admitted.md) mended, the reproduction exited 0 in three runs of 10 backups each.

**Cost.** After a namenode starts, `wait-safe` takes as long as that reading, which uses a quarter of the disk's time.

**Attempt to break it.** An independent review read the scrub at the start, and found nothing. It began the reproduction twice, and its own time limit
ended both runs. The first had no result, and in the second the replicas agreed for each of the six backups that were reached. It tried no new kind of
backup, and no store above 128 MiB.

**Found by.** The independent reviews of `e9bd3a6`.
