# After an outage had cost a writer its writes, the file's readers on that mount failed at once

**Gone** with [the new mount](../versioned-mount.md), by its rule 7. The test is `mount::durability::an_outage_costs_a_writer_nothing_and_its_readers_only_that_time`. What follows is about the old mount.

**Showed.** In [the promise check](../runs/promise-checks.md) of `dc9dd36`, two namenodes were paused for 34 s and a writer's commit timed out. Two readers of that file on the same mount got `EIO` after waiting only 3 s,
as the cluster came back. No bytes were wrong. By itself, with a `--timeout` of 5 s, a reader fails at once while the mount reads another file, and succeeds when the writer has closed.

**Cause.** By reading, it is `State::check_no_hidden_loss`, which was added so that [nobody is shown a file without writes that their author takes for made](reader-discards-unclosed-writes.md). It hands every reader the writer's error.
[mount.md](../../docs/guides/mount.md) tells of that refusal, but also promises that a failover is only a wait.

**Fix.** In part: fewer outages cost the writes. Neither the 5 s timer nor a reader now begins their commit until the cluster has answered a stat, so an idle writer rides out an outage of the namenodes, as one did for 70 s.
And for 20 s after a loss, others wait for the writer to close or be told. That is the case of the promise check, whose writer was closing.

**The rest is open.** Writes are still lost when the writer itself closes or syncs in an outage, when one begins during their commit, and when it is of the datanodes.
If the writer then idles, readers fail though the cluster is back. To take the check out would bring back a wrong answer, which is worse. To fail only the writer's own process would show the old file to any process that it had told of its writes.

A whole fix, which was not built, must keep the writes: hold a draft whose commit timed out, learn that commit's outcome when the cluster is back, and write it again if it had aborted, while readers wait their own `--timeout`.
That needs the bytes of every draft, which the mount does not always keep, and must never repeat an append. For writes that are truly lost, the refusal is still the only right answer.

**Test.** `mount::durability::an_outage_costs_an_idle_writer_nothing_and_its_readers_only_that_time` and `after_a_loss_others_wait_for_the_writer_to_close`. `bugs/open/lost-writes-fail-readers` used to pause the namenodes, and now pauses the datanodes. It waits for the mount to report the loss, and then to serve again, so timing does not decide it.

**Cost.** One more request when a file is read that has writes waiting, and when those are committed after 5 s. After a loss, a refusal can take 20 s, even the writer's own `fstat` or `read`.

**Attempt to break it.** An independent tester paused or killed all namenodes for 7 to 30 s, four times, under a mount with `--timeout 5s` and ten idle writers of different kinds, and none lost a write. Writes were lost when the writer started a child process during the outage, presumably since that closes its descriptors. The tester only read the 20 s wait.

**Found by.** The independent [check of the promises](../runs/promise-checks.md).
