# `chown -R` and `setfacl -R` failed on a tree with a long path

**Showed.** One folder whose path had over 3,840 bytes made both fail on the whole tree, with an error that named `/.pactfs/held`.

**Cause.** The walk held any folder whose path had no room for the longest possible name, and nothing can be changed by a held path.

**Fix.** A folder is held only if a name that it really has does not fit. A tree with a path beyond the limit is refused, and the message says why.

**Cost.** None.

**Test.** `a_tree_with_a_path_near_the_limit_can_be_changed_and_one_beyond_it_is_refused`, which fails with the earlier program.

**Found by.** An independent test of the core.
