# A point with very many names in `/` cannot be restored to `/` (open)

**Showed.** With 50,000 long names directly in `/`, `verify` passes, and restoring everything fails at its last step with "more than 24 MiB of metadata". Nothing is lost: the point can be restored to a new name.

**Cause.** The root cannot be renamed, so each of its names is, in one transaction.

**Fix.** None has been tried. Publishing in several transactions would give up a restore's being all or nothing.

**Test.** [A script](../../bugs/open/wide-root-is-too-large-to-restore).

**Found by.** An independent test of the fixes to backups.
