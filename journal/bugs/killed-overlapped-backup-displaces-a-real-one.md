# A backup of the metadata that is overtaken and then killed frees a real one

**Showed.** A slow run of `admin backup DIR --keep 3` was overtaken by another, which removed its partial file. It was then killed while it waited for two paused namenodes. It was listed with no file and no mark. The real files were moved elsewhere after each run, and the first of only three was freed.

**Cause.** `write` puts a removed mark back only after it has asked for the backup to be listed.

**Fix.** None yet. Giving up before that request if the partial file has gone would narrow the gap. To close it, `prune` must leave a living run's file alone, as by a lock. Until then, let no runs overlap, or leave the files in their folder.

**Ended in 0.8.0.** A run holds a lock on its partial file, and `prune` neither removes nor counts what is locked. A lock on the whole folder would have let one stopped run hold up all later ones.

**Test.** `a_backup_that_overtakes_a_living_one_leaves_its_partial_file`.

**Found by** an independent test of the fixes to scripts and backups.
