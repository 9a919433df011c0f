# Snakemake and Spark missed their own commits on a mount with `--max-age`

**Showed.** Snakemake died of `FileNotFoundError` once a rule had committed. A Spark count just after an append lacked its rows.

**Cause.** Both commit past the mount, which went on trusting its listings.

**Fix.** Each takes a lock after a commit, which makes the mount forget them.

**Cost.** One lock for each job, and for Spark an empty file.

**Test.** `test_a_mount_that_remembers_listings_shows_each_jobs_outputs` and `test_a_mount_that_remembers_listings_shows_its_drivers_commits`.

**Found by.** An independent test of the clients.
