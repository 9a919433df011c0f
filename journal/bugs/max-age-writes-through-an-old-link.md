# With `--max-age`, changes went through a link that had been replaced

**Showed.** `echo > current/out` overwrote the earlier run's file, and `ln` linked a file that had been moved away.

**Cause.** The cluster saw only the path to which the kernel had resolved the trusted name.

**Fix.** Reading a symbolic link, and making a hard one, first check the name.

**Cost.** With `--max-age`, a request for each symbolic link in a path.

**Test.** `mount::losses::a_name_that_is_trusted_misdirects_no_change`.

**Found by.** An independent test of the clients.
