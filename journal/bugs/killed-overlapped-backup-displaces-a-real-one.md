# A backup of the metadata that is overtaken and then killed frees a real one (open)

**Showed.** A slow run of `admin backup DIR --keep 3` was overtaken by another, which removed its partial file. It was then killed while it waited for two paused namenodes. It was listed with no file and no mark. The real files were moved elsewhere after each run, and the first of only three was freed.

**Cause.** `write` puts a removed mark back only after it has asked for the backup to be listed.

**Fix.** None yet. Giving up before that request if the partial file has gone would narrow the gap. To close it, `prune` must leave a living run's file alone, as by a lock. Until then, let no runs overlap, or leave the files in their folder.

**Test.** `bugs/open/killed-overlapped-backup-displaces-a-real-one`.

**Found by** an independent test of the fixes to scripts and backups.
