# Some writes within an fsspec transaction committed at once

**Showed.** They did after `start_transaction()`, and from a process that was sent the filesystem. So did those of any second instance, such as zarr
makes from a URL.

**Cause.** fsspec's `start_transaction` only sets a flag, and a transaction belonged to one instance.

**Fix.** `start_transaction` begins one. Pickling within one is refused, as is `autocommit=False` outside. Other instances for the same cluster file
take part wherever the beginner's `contextvars` reach. A URL on a thread without them was left outside.

**Test.** In `integrations/python/tests/test_right_files.py`: `test_start_transaction_starts_one`, `test_what_cannot_be_part_of_a_transaction_is_refused` and
`test_a_librarys_own_instance_takes_part_in_the_transaction`. The tests failed without the fix. The reproduction then exited 0.

**Cost.** To look from outside one's own transaction takes `pactfs.connect()`, and no longer a second instance.

**Attempt to break it.** An independent review found three more ways out. [zarr's late writes](zarr-writes-outlive-abort.md) and [pyarrow's
threads](fsspec-url-escapes-on-pyarrows-threads.md) are fixed, and [a URL on one's own thread](fsspec-url-on-own-thread-escapes-transaction.md) is
now refused.

**Found by.** The independent reviews of `e9bd3a6`.
