# A job stays up to date after another's `chmod` of a file that it then removed (open)

**Showed.** A job's setup saw a file's mode, somebody changed that, and the reduce saw the new one and removed the file. The job was up to date.

**Cause.** `changes_in_removed` compares names and bytes where a removed file is kept, but attributes are compared only at the paths that are left.

**Fix.** None has been tried. The kept paths should go through `first_with_new_attributes` too, without their counts of links.

**Test.** [A script](../../bugs/open/job-misses-a-mode-of-a-file-that-it-removed).

**Found by.** The random chains of `reads/tests/attributes.rs`, with `SEEDS=8000`. They flag six, of which two are this. The other four seem to be files that an earlier job only wrote to, and have not been examined.
