# A reader that had outlasted its mount's writers was moved on by a later one

**Showed.** A reader had the file open beside a writer of its own mount, which closed it. Another client rewrote the file, and a new writer on the reader's mount then opened and edited that version. The reader was moved on to it, though it should have kept its own.

**Cause.** A node that had once followed its mount's writers did so for good.

**Fix.** That is judged anew whenever the mount gets its first writer (`note_followers`).

**Test.** `mount::followers::one_that_has_outlasted_its_mounts_writers_keeps_its_version_from_later_ones`.

**Found by.** `verify/mount-model`, once it excused only the readers that the design does: those that share a mover's version.
