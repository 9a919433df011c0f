# In a user namespace, `chmod u+x` strips another group's rights (open)

**Showed.** A file of mode 640 belonged to its user's second group. After `chmod u+x` under `run --mount` without root it had 700.

**Cause.** Such a mount [shows the mode of a copy for the user's first group](../closed-copies.md), and `chmod` sends that back.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/chmod-in-a-user-namespace-strips-a-groups-rights), which is expected to fail.

**Found by.** Comparing the manual's limits with its promises.
