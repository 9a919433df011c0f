# A worker that may not mount lets tasks see other users' commands

**Showed.** With `CAP_SYS_ADMIN` taken from the worker, one user's task printed a word of another's command.

**Cause.** [Hiding processes](task-sees-others-commands.md) takes a mount. Without one the worker only warns.

**Fix.** None, and none was tried. Refusing to start would leave such a site the choice of no accounts at all.

**Test.** `bugs/open/unprivileged-worker-shows-commands` exits 1.

**Cost.** None.

**Attempt to break it.** None yet.
