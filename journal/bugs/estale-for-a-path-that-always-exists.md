# A path that exists in every commit can give `ESTALE` (open)

**Showed.** `a_path_that_exists_in_every_commit_is_always_found` failed so, and was then changed to let no call meet two swaps. The script swaps back to back, as it did.

**Cause.** The kernel follows a path one name at a time. A folder that has moved is stale, and the kernel tries again only once.

**Fixed in part.** On its second try a thread reserves each folder that it finds. If that has moved by its next lookup, the mount finds it again, and if it has been removed, reads the reserved snapshot. The kernel may keep none of those names, so no later call by path is taken for the rest of this one.
That mends `open`, `stat`, `access` and `chdir`. The test swaps back to back again.

**Cost.** For 10 s after a second try, each folder on its path costs a request.

**Why the rest is open.** A change cannot be made in a snapshot. It would have to find the folder again and repeat until it wins, which was not built.
If the folder is swapped back before `run_checked` asks why the change failed, the error is `ENOENT`. A `chmod` met that in half the runs, and now gives `ESTALE` again. By reading, changes of names and of extended attributes can still meet it.

**Test.** `mount::open_files::a_path_that_exists_in_every_commit_is_always_found` and `so_is_a_deep_one_whose_folders_are_swapped_or_replaced_back_to_back`, and `bugs/open/estale-for-a-path-that-always-exists` for the rest.

**Found by.** A test that failed now and then.
