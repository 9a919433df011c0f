# `admin backup --keep 3` freed the second newest backup

**Showed.** A backup's file was moved off the machine. The next one freed its blocks.

**Cause.** What to keep came from the folder's listing, and what to delete from the cluster's. A damaged file counted as a backup, and another filesystem's was deleted.

**Fix.** It keeps the newest N that the cluster lists, by position, and the newest N that it reads whole in the folder. It deletes no other filesystem's file.

**Cost.** Each run reads N files.

**Test.** `a_series_keeps_its_newest_wherever_they_are_and_counts_no_damaged_file_nor_deletes_a_foreign_one`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
