# A killed exclusive step's tool in its own session writes over its retry's result

**Showed.** [As before](exclusive-retry-overlaps-a-pythons-subprocess.md), but Python started the tool with `start_new_session=True`, and `srun` got `TERM`.

**Cause.** A process that has left the session and closed its descriptors is taken for a daemon, and holds no core.

**At first.** None is known that does not make the retry [wait for good](exclusive-step-waits-for-an-ended-steps-helper.md) for a real daemon, or kill it. The two look alike once their parents have gone.

**Fix.** [A subreaper for each step](../step-reapers.md) kills all that a failed or signalled step has left, daemons too, before `srun` returns.

**Test.** `no_process_of_a_step_that_failed_or_was_told_to_end_outlives_srun`.

**Found by.** The reading that went with that fix. 0.6.0 has it too.
