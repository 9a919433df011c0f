# A revocation exited 1, and then took effect

**Showed.** When its commit outlasted `--timeout`, `user revoke`, `user set` or `node revoke` said that nothing had changed.

**Cause.** Those requests were sent as questions are. So were `upgrade finalize`, `accept-rollback` and `restore --finish`.

**Fix.** All of them exit 3 if no answer comes.

**Cost.** None.

**Test.** `a_revocation_that_is_not_answered_has_an_unknown_outcome`.

**Found by.** An independent test of the core.
