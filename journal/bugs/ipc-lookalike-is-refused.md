# A whole file that began as an Arrow IPC file does was refused

**Showed.** A program wrote `ARROW1` and then two zeros to a file that Arrow had taken, itself or through a buffered stream that it flushed. `close` said that the footer was missing.

**Cause.** [The IPC writer](ipc-file-published-without-footer.md) was known by its first bytes alone.

**Fix.** They count only if Arrow's C++ writes them, and not from one of its streams.

**Test.** `test_a_program_may_itself_write_what_an_ipc_file_begins_with`, in `integrations/python/tests/test_lent_files.py`, failed without the fix.

**Cost.** Outside a transaction too, the first two writes to a file that Arrow has taken read the stack. An IPC writer behind a buffer of a few bytes is no longer seen, as it never was behind a larger one.

**Attempt to break it.** An independent review read it, ran its test under load, and wrote Feather files and an IPC dataset. It found nothing.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
