# A killed exclusive step's tool wrote over its retry's result

**Showed.** A step's Python ran a tool by `subprocess.run`, with its output in a log. The step was killed, its exclusive retry started at once, and the tool wrote on into the result. The script succeeded.

**Cause.** Cores are held by inherited descriptors, which `subprocess` closes.

**Fix.** If a step has failed or been told to end, a keeper holds its cores too, until no process in the script's session has that step's mark. The mark is the limit on file locks by which a killed `srun` takes its step along.
No cores are freed sooner than before, which is where [two earlier changes](exclusive-retry-overlaps-its-killed-step.md) went wrong. The keeper has none of the script's descriptors.

| rejected | why |
|---|---|
| Keep them after every step. | A helper that a sound step leaves for later ones would stop those for good. In 0.6.0 it does not. |
| Keep them for other sessions too. | So would `gpg-agent` or an `ssh` master after any failure. [That case stays open](exclusive-retry-overlaps-a-tool-in-its-own-session.md). |
| Kill what is left. | It may be saving its state. |

**Test.** `an_exclusive_step_that_was_cut_short_keeps_its_cores_for_a_tool_without_its_descriptors`, and for the first two rows `no_exclusive_step_waits_for_a_failed_steps_daemon_or_a_sound_steps_helper_without_descriptors`.

**Cost.** A failed step's cores are free some milliseconds later. If it has left an endless helper in its session, the next exclusive step waits for that, as it already did for one that kept its descriptors.

**Tried since.** An independent test found that it [misses a step within a step](exclusive-retry-overlaps-a-nested-steps-tool.md), and that [its cost is a bug](exclusive-retry-waits-for-a-failed-pythons-helper.md), though a lesser one. Both are open.

**Found by.** An independent test of the last mends of 0.7.0. 0.6.0 has it too.
