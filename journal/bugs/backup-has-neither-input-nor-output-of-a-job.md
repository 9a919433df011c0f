# A point had neither the input nor the output of a job

**Showed.** A job compressed samples, removed the originals, and failed. The next point had neither.

**Cause.** The originals were in `/.pactfs/removed`, which no listing of the root shows.

**Fix.** Every point takes in the folders that `export` and `get -r` do, from the same function. Nothing may be moved into `/.pactfs`, so a whole restore puts them in `/kept-by-jobs-POINT`.

**Cost.** Every point compares all the kept names. Release 0.4.0 cannot restore such a point to `/` on a cluster that has `/.pactfs`, only to another name.

**Test.** `a_point_holds_what_a_failed_job_has_removed_for_as_long_as_the_cluster_does`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
