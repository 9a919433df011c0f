# A path that exists in every commit can give `ESTALE` (open)

**Showed.** `a_path_that_exists_in_every_commit_is_always_found` failed so, and was then changed to let no call meet two swaps. The script swaps back to back, as it did.

**Cause.** The kernel follows a path one name at a time. A folder that has moved is stale, and the kernel tries again only once.

**Why it is open.** The second try would have to follow the whole path in one snapshot, and the kernel does not say where a path begins. That was not tried.

**Test.** `bugs/open/estale-for-a-path-that-always-exists`.

**Found by.** A test that failed now and then.
