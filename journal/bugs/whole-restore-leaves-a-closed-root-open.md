# Restoring everything left a closed root open

**Showed.** The lost site's `/` was `admin:lab 750`. The new cluster had one name already. After `backup restore` its root was still 755, and an outsider read the files.

**Cause.** The root got its attributes only if it was empty, so as not to expose the names that it had.

**Fix.** Either mode may be all that keeps some files private, so such a root now allows only what both did, from the commit that publishes the tree. The command prints all three modes.

**Cost.** Users whom the point's root kept out also lose their way to the names that were there, until an administrator opens `/`.

**Test.** `restoring_everything_beside_other_names_lets_no_outsider_in`, and `nobody_gains_a_right_that_either_root_denied`.

**Found by.** An independent test of the operator's tools, on 0.5.0.
