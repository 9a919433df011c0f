# An account passes on with the files that it has left elsewhere (open)

**Showed.** A task left a file of mode 600 in a folder of the site's that anybody may write to. Its cluster went, and a user of a new cluster with the same range of one id read it. An independent review found it.
It takes a range that is used up, and an old cluster with no worker running on that machine.

**Cause.** [An id passes on](task-accounts-are-used-up.md) once nothing of its is left directly in the machine's usual shared folders. Nothing looks anywhere else.

**Fix.** None. Never to pass an id on was the rule before, and stopped every job of a cluster that was made afresh. Not tried, for want of time: to search every mounted filesystem, which can take hours and misses
what is not mounted then, and to give tasks a view of the machine in which they can write nowhere else, which would take a site's scratch space from them.

**Test.** `bugs/open/account-passes-on-with-files`.

**Cost.** None.

**Attempt to break it.** Nothing to break.
