# Two seconds of read errors under all three namenodes erased the filesystem

**Showed.** Each namenode took one failed read for damage, and at its next start deleted its store and its log. The cluster came back with an empty
root.

**Cause.** `CheckedFile` counted `EIO` as damage. A damaged store was replaced by an empty one, a log that did not fit its store was deleted, and
nothing remembered that there had been a filesystem. A failed read of the note of an import also made the log seem not to fit.

**Fix.** An error stops the process and condemns nothing. A damaged store is renamed to `rows.aside-N`, and a log that does not fit to `*.aside`. They
go once the namenode is a member again and has read its whole disk, or when its disk is full and a sound view serves without it. What the old log
shows to have been decided is the namenode's *past* (`commit/src/past.rs`), and it consents to no view whose log lacks that. A store or log of another
format is now refused before anything is written to it.

**Test.** `a_read_that_fails_condemns_nothing`, `a_damaged_database_is_kept_until_it_is_discarded` and
`a_database_of_another_format_is_not_written_to` in `store/tests/store/last_copy.rs`, and
`namenodes_that_are_all_damaged_keep_what_they_have_and_make_no_new_filesystem` in `cli/tests/program/last_copy.rs`. All four failed without the fix.
The reproduction exits 0.

**Cost.** A namenode with a sector that never reads stops again and again, until an operator empties its folder. While it is rebuilt, its disk holds
the old store too. If every copy is damaged writes wait, and no tool joins the sound parts of several.

**Attempt to break it.** An independent review damaged a killed namenode in twelve ways: its store cut, padded, zeroed or removed, and its log or
promise emptied, shredded or removed. It rejoined by itself after each, but for [short-store-stops-every-start](short-store-stops-every-start.md).
With all three stores missing at one start, the logs were set aside and did not return with the stores. Renaming them brought back every commit, and
the runbook now says so. Folders of `e9bd3a6`, also without their store or their log, were refused and unchanged.

**Found by.** The independent reviews of `e9bd3a6`.
