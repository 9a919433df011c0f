# A reader got a log that never was

**Showed.** It read its own mount's lines side by side, without another mount's line between them.

**Cause.** An append that had landed elsewhere stayed at the offset that the kernel had chosen.

**Fix.** A node now follows others while it has appenders, so that is rarer. When it happens, the append waits up to 3 s for readers to close, and from then on their reads get `ESTALE`. [The options](../mount-rules.md#readers-beside-an-append-that-lands-elsewhere).

**Cost.** That wait, once for each node. Such a reader also loses the sound part of the last page, and an `a+` descriptor cannot read back until it locks.

**Test.** `mount::whole_changes::a_reader_beside_an_appender_follows_others_or_is_told_that_it_cannot`.

**Found by.** An independent test of the mount.
