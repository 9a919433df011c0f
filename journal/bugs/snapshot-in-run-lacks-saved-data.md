# A snapshot made inside a transaction lacked what had been saved

**Showed.** Under `run`, `put` and then `snapshot create` exited 0, but the snapshot held neither that file nor what others had committed
since the `run` began.

**Cause.** The operation pins the position at which its transaction reads.

**Fix.** `Files::create_snapshot`, which the command and Python use, is refused in any transaction. The bare `Op::CreateSnapshot`, which the
simulator mixes with other steps, keeps its meaning, and its description now says that it lacks the transaction's own changes.

**Test.** `a_snapshot_cannot_be_made_inside_a_transaction` fails on the program from before the fix. The reproduction now exits 0.
`integrations/python/tests/test_refusals.py` has the same for Python, and fails with the fix taken out.

**Cost.** A task can no longer make a snapshot.

**Attempt to break it.** An independent review reran the reproduction, and looked for other ways to the bare operation. Only a Rust program
that builds the step itself has one.

**Found by.** The independent reviews of `e9bd3a6`.
