# `create --afresh` waited for ever on an unreadable manifest

**Showed.** With a bad sector in the newest point's manifest, the remedy for damage made no point.

**Cause.** It read that manifest with endless patience, only to learn a date.

**Fix.** It gives it up [as it does a draft's pack](one-reset-discards-an-afresh-draft.md).

**Cost.** None.

**Test.** `a_run_afresh_does_not_wait_for_an_unreadable_manifest`.

**Found by.** An independent test of the operator's tools.
