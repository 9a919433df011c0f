# A killed exclusive step's tool in its own session writes over its retry's result (open)

**Showed.** [As before](exclusive-retry-overlaps-a-pythons-subprocess.md), but Python started the tool with `start_new_session=True`, and `srun` got `TERM`.

**Cause.** A process that has left the session and closed its descriptors is taken for a daemon, and holds no core.

**Fix.** None is known that does not make the retry [wait for good](exclusive-step-waits-for-an-ended-steps-helper.md) for a real daemon, or kill it. The two look alike once their parents have gone.

**Test.** [A script](../../bugs/open/exclusive-retry-overlaps-a-tool-in-its-own-session).

**Found by.** The reading that went with that fix. 0.6.0 has it too.
