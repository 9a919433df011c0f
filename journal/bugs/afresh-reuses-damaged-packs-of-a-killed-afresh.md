# `backup create --afresh` built on the damaged packs of a killed run

**Showed.** A `create --afresh` was killed, and the target's packs then rotted. The next `create --afresh` sent nothing and exited 0, and its point could not be restored.

**Cause.** It went on from the draft, whose packs of data were only checked to exist.

**Fix.** With `--afresh` every byte of the draft is read and its sums are checked, and a damaged draft is dropped. Always dropping it would have been simpler, but a run that takes days must survive a kill.

**First try.** The draft was read with the run's endless patience, so one bad sector made every `--afresh` wait for ever. A pack that fails for 10 s, while the target's label can be read, now counts as damage.

**Cost.** Resuming with `--afresh` reads from the target all that was sent so far. An outage of 10 to 20 s during that can cost the draft.

**Test.** `a_run_afresh_goes_on_from_a_draft_only_if_its_bytes_are_sound`.

**Found by.** An independent test of the operator's tools, on 0.5.0.
