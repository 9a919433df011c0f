# A Python appender's `truncate` cut off another's append

**Showed.** `end = file.tell()`, a write, and `file.truncate(end)` removed what another client had appended since the `open`.

**Cause.** Outside a transaction the size was read apart from the commit, which checked nothing.

**Fix.** `truncate` reads the size again in the writer's own transaction, and raises `Conflict` if the file has changed. A later change fails the commit.

**Cost.** An appender that truncates can conflict. Others still cannot.

**Test.** `test_a_truncation_cuts_off_no_other_append`.

**Found by.** An independent test of the clients, as a lead.
