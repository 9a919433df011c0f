# An account passed on with its keys

**Showed.** A task put a key in its user's keyring in the kernel, where Kerberos can keep tickets. Its id passed on, and a user of a new cluster read the key. An independent review found it.

**Cause.** That keyring outlives all of an id's processes, and [what readies an id](task-accounts-are-used-up.md) did not know of it.

**Fix.** An id that `/proc/key-users` lists does not pass on. Since then [no id passes on by itself](account-passes-on-with-files.md), and this check and its test have gone.

**Test.** `no_account_passes_on_while_the_kernel_keeps_a_key_of_its`, in `crates/app/cli/tests/program/jobs/accounts.rs`. It failed without the fix.

**Cost.** An id that has used a keyring stays with its owner until the machine restarts. A worker from which that table is hidden cannot tell, and lets it pass on.

**Attempt to break it.** An independent review only read it. An id cannot be mistaken for a longer one, and the check comes before anything is removed.

**Found by.** An independent review; see [second-fixes-workers](../reviews/second-fixes-workers.md).
