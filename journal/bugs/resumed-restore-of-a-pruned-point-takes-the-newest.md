# A restore that is run again after its point was pruned takes the newest

**Showed.** `backup restore --point OLD` stopped part way, and a prune dropped that point. Run again without `--point`, it dropped its draft, published the newest point and exited 0. Only the id in its last line tells.

**Cause.** `restore_noting` forgets a draft's point that the catalog lacks.

**Fix.** It fails, and says to give `--point`.

**Test.** The end of `offsite::an_unfinished_restore_keeps_a_point_that_was_named_until_another_is`, which fails without the fix.

**Cost.** So does one whose first run had named no point, which used to begin again from the newest. The draft's note does not tell the two apart.

**Found by** an independent test of the fixes to scripts and backups.
