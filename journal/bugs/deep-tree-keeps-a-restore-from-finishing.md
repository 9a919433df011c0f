# A deep tree kept a restore of the metadata from finishing

**Showed.** With one lost file and 1,000 nested folders, `admin restore --finish --force` failed, and writes waited for good.

**Cause.** The search for lost files had the path of every folder above in its cursor, which outgrew a message. `--force` needed the search to end.

**Fix.** The search scans the table of names, so its cursor is one name. It climbs to a path only for a lost file. `--force` goes on if the search fails, or waits for longer than `--timeout`.

**Cost.** Lost files are no longer listed in the order of their paths, and a path that is too long to use loses its middle.

**Test.** `a_forced_finish_names_files_of_any_depth_and_spares_snapshots_whose_datanodes_may_return`, which had not ended after four minutes on release 0.4.0.

**Found by.** An independent test of the operator's tools.
