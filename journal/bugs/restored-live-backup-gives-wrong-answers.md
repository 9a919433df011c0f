# A namenode that was restored from a backup of its running self gave wrong answers

**Showed.** The end of its store was newer than the start. It became a member, and as coordinator read thousands of files wrongly.

**Cause.** As in [lost-page-write-reads-as-zeros](lost-page-write-reads-as-zeros.md): each page was sound, but they were not of one age.

**Fix.** The same check of each page against its parent, so neither an answer nor a checkpoint can rest on such a page. A namenode also reads its
whole disk once after it starts, and `wait-safe` waits for that. `fsck` names a replica that is damaged, or differs from the rest.
Up to 128 MiB are read before it speaks to its peers, so a small store that is damaged is replaced before it joins. Without that step the
reproduction still saw `fsck` report such a member, though none answered wrongly. A larger store may be a member until the reading finds the page.

**Test.** The same test in `store/tests/store/last_copy.rs`, which also requires that a scrub finds each stale page. The reproduction no longer
sees a wrong answer, but still exits 1: for 1 of 11 backups `fsck` did not say that the replicas agree. Before the reading at the start it was 6 of 12.
We have not found out why that one remains.

**Cost.** After a namenode starts, `wait-safe` takes as long as that reading, which uses a quarter of the disk's time.

**Attempt to break it.** None yet.
