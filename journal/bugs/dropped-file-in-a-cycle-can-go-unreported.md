# A dropped file in a reference cycle can go unreported

**Showed.** A file of fsspec's, beneath a program's own `io.BufferedWriter` or `io.TextIOWrapper`, was dropped unclosed in a reference cycle. It was rightly not saved, and Python warned of it.
But the next change raised no `FileLost`, against Y9. It takes an automatic collection while the file is being opened, between the making of its raw layer and of its buffer.

**Cause.** That collection puts the two in different generations, so the buffer is finalized first. It closes the raw layer while the bytes are still in the layer above.
`Raw.close` lets a finalizer drop a file to which nothing was written, because pyarrow does that when it refuses an option.

**Fix.** A blank file is excused only if its buffer has lost its last reference, since no layer above can then hold bytes. `gc.is_finalized` tells: the collector marks an object before its finalizer runs, and the loss of a
last reference marks it afterwards. A first try excused whatever was not seen to be in a cycle, and still missed files beneath a wrapper class, whose `close` names no layer.

**Test.** `test_a_loss_is_reported_though_the_collector_ran_as_the_file_was_opened` and the one after it, in [test_quiet_failures.py](../../integrations/python/tests/test_quiet_failures.py).

**Found by.** [A run of the tests](../runs/unsteady-scripts-and-suites.md) with frequent collections.

**On [a local disk](../reviews/local-disk-0.8.0.md).** The bytes are lost there in silence with no such collection, where pactfs raises `FileLost`.
