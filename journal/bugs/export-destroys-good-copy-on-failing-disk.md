# An export to a failing disk destroyed the good copy

**Showed.** On a full thin volume an export replaced a file and then failed. The next run called the file unchanged and exited 0, but the disk had neither version.

**Cause.** Drafts were renamed before any sync. Linux goes on showing pages that it has failed to write, so the next comparison passed.

**Fix.** Every draft is synced before it gets its name. That includes new files, which would pass the next comparison just the same. A failed run removes its drafts. The last sync covers every filesystem that the copy lies on.
`get` and `admin backup` were read for the same mistake, and sync before they rename.

**Cost.** One sync for each file that is not empty. A new export of 3,000 tiny files took 0.5, 2.0 and 1.2 s before, and 1.5, 2.1 and 4.1 s after.
The runs alternated, but on a heavily loaded machine, and with a release build before and a test build after.
The first run after such a fault may fail too, since Linux reports the old error once more to its last sync.

**Test.** `an_export_names_no_file_that_the_disk_has_not_taken`.

**Found by.** An independent test of the operator's tools.
