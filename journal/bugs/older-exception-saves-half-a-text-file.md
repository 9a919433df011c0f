# An older exception saved half a file beneath another's text layer

**Showed.** A file was opened within an `except` block, and that exception was raised again out of its `with` block.

**Cause.** `TextIOWrapper.__exit__` is in C, so no frame showed that it had been given an exception.

**Fix.** The caller's instruction shows it: `WITH_EXCEPT_START`.

**Cost.** None.

**Test.** `test_an_older_exception_discards_a_file_beneath_anothers_text_layer`.

**Found by.** An independent test of the clients.
