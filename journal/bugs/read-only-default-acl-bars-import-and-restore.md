# A read-only default ACL barred `import`, `cp --at` and `backup restore`

**Showed.** Each was refused by, or refused, a private folder that it had just made.

**Cause.** The default ACL cut mode 700 to 500.

**Fix.** One function claims a private folder for all three, and gives its owner all rights.

**Cost.** One more `stat` for each such folder.

**Test.** `a_default_acl_that_gives_the_owner_no_writing_bars_no_import_or_restore`, which failed before.

**Found by.** An independent test of the operator's tools.
