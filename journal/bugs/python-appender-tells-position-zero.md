# In a transaction an appender's `tell` counted from 0

**Showed.** `truncate(start)`, with a `start` from `tell`, emptied the file.

**Cause.** An appender does not read the size, so that it cannot conflict, and `tell` did not make it.

**Fix.** `tell` reads the size.

**Cost.** An appender that asks can conflict with another.

**Test.** `test_an_appender_in_a_transaction_tells_its_true_position`.

**Found by.** An independent test of the clients.
