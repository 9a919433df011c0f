# A snapshot that held no room was shed first

**Showed.** A weekly snapshot that kept 9 bytes went before the recent ones that kept 24 MiB.

**Cause.** The oldest went, whatever it kept.

**Fix.** The oldest goes that shows half of an even share of what can be freed.

**Cost.** The search always reads every superseded version.

**Test.** `none_is_shed_for_bytes_that_only_later_ones_show`.

**Found by.** An independent test of the fixes to backups and snapshots.
