# A task runs on after its user has left a group (open)

**Showed.** A task read a group's file through `data`, and its user was then taken out of that group. The task went on, and its job published what it had read. 0.7.0 started it again, as the documents say.

**Cause.** By reading: leaving a group used to end the worker's session for that user. A worker now has one session for all users. The coordinator aborts only the transactions that it has heard of, and beginning one sends nothing.

**Fix.** The batch that takes the group away also bars that user from every worker's shared session, if a job of theirs is running. The bar is kept in the session's row, in the list of groups that a shared session
leaves empty, so it outlasts a failover and no type changes. The coordinator refuses the user's requests in that session. The next renewal aborts their transactions, and moves the worker's new work to another session.
Other users' tasks go on. Having each commit name the groups that it began with was weighed, but a worker would need a call for each job to learn them.

A map that commits nothing is stopped by that renewal, within about 2 s. One that ends sooner keeps its run, which by reading was so in 0.7.0 too.

**Test.** The two tests `…_starts_again_when_its_user_leaves_a_group` in `jobs::revoking`, and the namenode's `taking_a_users_group_away_aborts_their_tasks_transactions_and_nobody_elses`. `so_it_does_if_its_worker_hears_of_that_only_from_the_next_coordinator` adds a failover.

**Still open.** Such a map can read again what `data` has cached, for up to 3 s, and its job publishes that. [A script](../../bugs/open/task-runs-on-after-leaving-a-group) shows it.

**Found by.** An independent review; see [leases-0.8.0](../reviews/leases-0.8.0.md).
