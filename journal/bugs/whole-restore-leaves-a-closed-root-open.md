# Restoring everything left a closed root open

**Showed.** The lost site's `/` was `admin:lab 750`. The new cluster had one name already. After `backup restore` its root was still 755, and an outsider read the files.

**Cause.** The root got its attributes only if it was empty, so as not to expose the names that it had.

**First try.** Such a root was given what both modes allowed. One owner, group and mode cannot express that: `admin:lab 770` and `admin:staff 775` gave `700`, which locked everybody out.
It also ignored owners, and `restore TARGET /proj /`, which opened a closed `/proj` in the same way.

**Fix.** Such a root is left as it is. If it would let anybody read or search whom the saved folder did not, the restore is refused before it changes anything. That is checked again at the end.

**Cost.** The administrator must first close `/`, as the message says, or restore to a new name.

**Test.** `restoring_everything_beside_other_names_lets_no_outsider_in`, and `a_restore_neither_closes_a_root_in_use_nor_opens_a_folder_into_it`.

**Found by.** An independent test of the operator's tools, on 0.5.0.
