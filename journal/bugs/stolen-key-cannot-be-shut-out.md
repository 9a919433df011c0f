# A leaver's or a stolen key could not be shut out

**Showed.** Nothing could be revoked. The documented remedy, a new authority, had no command, and nodes would have refused their own folders
under it.

**Cause.** Any certificate that the authority had signed was good, and a folder's owner named the authority's fingerprint.

**Fix.** A certificate states a generation, and all credentials carry a list of the first good generation of each revoked name. Both ends of
every connection check it, and so does a pass. `user revoke` and `node revoke` add to the list. `node rekey` replaces the authority and the
master key but keeps the cluster's id, for the files that hold shared keys. [The runbook](../../docs/operating/runbooks.md#keys) has the steps.

**Test.** `revoking.rs` follows the three runbooks, and tries the old keys at every port, as passes, at the dashboard and as a server. It
does not cover cancelling a leaver's jobs. Without the fix each test failed for want of its command.

**Cost.** A node obeys the list only once it has restarted with its new file, and `rekey` needs the whole cluster stopped. A refused user is
not told why. Files gain two optional fields.

**Attempt to break it.** An independent review followed each of the runbook's three parts on eleven processes made by `init`, with a job and
a transaction of the leaver's under way and another job across the change of all keys. Everything went as it says.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
