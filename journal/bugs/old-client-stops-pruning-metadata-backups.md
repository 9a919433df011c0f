# An older command stops pruning backups of the metadata

**Showed.** After `upgrade finalize`, the older release's `admin backup --keep` writes each backup, exits 3 and deletes none. Its `backup check` refuses the file.

**Cause.** Both refused a file of a later format, though they only follow its chain of hashes.

**Fix.** From 0.7.0 only `admin restore` does. Releases 0.5.0 and 0.6.0 cannot be changed. The cluster could only satisfy them by giving the file a format that its rows do not have, and an older cluster would then load it.

**Test.** `a_command_of_the_release_before_checks_and_prunes_backups_but_restores_none`. None shows what is open, since that needs the older release.

**Ended.** Release 0.8.0 refuses every earlier program, with a message, before it writes a backup.

**Found by.** An independent test of the operator's tools.
