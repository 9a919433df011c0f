# An upload over a link in a sticky folder was refused only after all its parts

**Showed.** A multipart upload over a colleague's hard or symbolic link in a sticky folder began, and every part was taken. Its completion was refused. Before writes came to replace links, it succeeded.

**Cause.** The check at the start repeated the commit's rules, and lacked the one for sticky folders.

**Fix.** For a link it now tries the commit's own operation, in a transaction that it aborts.

**Cost.** A multipart upload or a large PUT of a new key asks the coordinator once more. One over a link also aborts a transaction.

**Test.** `test_an_upload_over_anothers_link_in_a_sticky_folder_is_refused_at_its_start`, which failed before.

**Found by.** [An independent test](../reviews/operating-fixes-0.9.0.md) of the gateway's mends.
