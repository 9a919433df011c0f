# A task could break its worker's connection with a huge name of a snapshot

**Showed.** The refusal quoted 14 MiB of control characters and outgrew a frame. The worker closed the connection that all its tasks share,
and asked again.

**Cause.** The name was not checked.

**Fix.** The worker and the coordinator both refuse what cannot be a name.

**Test.** `a_huge_name_of_a_snapshot_is_refused_in_few_words` was seen to fail without the fix. The reproduction now exits 0.

**Cost.** Such a name is now `invalid`, where it was `not_found`.

**Attempt to break it.** An independent review reran the reproduction, saw that its request still reaches the worker and is refused in few
words, and found [two more ways to outgrow a frame](refusals-outgrow-a-frame.md). They are fixed. The reproduction has since become vacuous, because it sends [version 1](joined-build-mismatch.md).
With version 2 it exits 0. The test above asks only the coordinator, so a later review added `a_participants_huge_name_of_a_snapshot_gets_no_further_than_the_owner`, which sends the same name as a task does, and
saw it fail without the worker's half of the fix. Together they are as strict: neither half may quote the name.

**Found by.** The independent reviews of `e9bd3a6`.
