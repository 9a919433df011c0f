# An import's drafts fail other users' walks of the tree (open)

**Showed.** After an update by `import` was killed, another user's `get -r`, `du` and `export` of that tree were refused at a `.pactfs-draft-` folder. The drafts are there while it runs, too. Nothing is lost, and each file can still be read by its name. 0.7.0 had no such drafts.

**Cause.** So that [an update appears whole](../whole-updates.md), each folder that changes holds a draft of mode 700. Whatever walks the tree meets it.

**Fix.** In part. `get -r`, `export`, `cp --at -r` and `du` pass over drafts by one rule, `is_draft_folder`: a folder of mode 700 with a draft's exact form of name. They name each on stderr, since a user could have made one by hand. `import` and backups leave nothing out.

An update now keeps one draft, beside its destination where it may write there, as a first import always has. So walks of the destination itself no longer meet it.

`ls -R` and `cp -r` pass over a draft that is closed to their user. `setfacl -R` leaves all drafts alone, since it would open them.

**Left.** Tools on a mount, such as `find`, `du` and `rsync`, treat a draft as any private folder. They are refused there for other users, and include it for its owner and for administrators. So does `chown -R`. A `du` that answers from a folder quota's totals counts drafts. A draft whose mode has been changed is an ordinary folder, and is copied.

**Rejected.** Drafts that others may read would be copied as if they were part of the tree. Hiding drafts from listings would leave folders that look empty and cannot be removed, and a listing would differ by user, which leases and jobs' records of reads assume that it does not. Drafts in `/.pactfs` would be out of every walk, but a forgotten one would use its owner's quota unseen, and no folder's quota would bound it.

**Test.** `copies_of_a_tree_leave_out_an_imports_drafts_and_say_so` and `anothers_draft_stops_no_listing_copy_or_sharing_of_the_tree_around_it`. For what is left, [a script](../../bugs/open/imports-drafts-fail-other-readers) tries `find` on a mount, and is expected to fail.

**Found by.** [An independent review](../reviews/losses-0.8.0.md).
