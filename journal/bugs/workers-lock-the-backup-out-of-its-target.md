# The workers' tasks locked a backup out of its own target

**Showed.** With task accounts, and `create` under the service's account, no point could be made once the workers did the sending.

**Cause.** The first task made the run's folder, and each its packs, for its own account alone.

**Fix.** The command makes the folder, as open as the target's own. Tasks make packs as readable as the label. The command reads a blob of each task's, and otherwise sends the bytes itself, after deleting what the job sent.

**Cost.** A read of up to 4 MiB for each task.

**Test.** `a_service_can_read_and_prune_what_tasks_of_other_accounts_have_sent`, which fails on release 0.4.0.

**Found by.** An independent test of the operator's tools.
