# Deleting one backup of the metadata freed another of the same name

**Showed.** With `monday/metadata` and `tuesday/metadata`, `admin backup delete metadata` freed the blocks of both.

**Cause.** It deleted every backup that had the name.

**Fix.** A name that means several is refused, and `NAME@POSITION` means one. Refusing the second backup instead would have stopped a killed command from being run again.

**Cost.** After a kill and a second try, `delete` may need the position.

**Test.** `of_two_backups_with_one_name_only_the_one_that_is_meant_is_deleted`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
