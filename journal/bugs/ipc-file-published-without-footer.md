# An Arrow IPC file was published without its footer

**Showed.** `pyarrow.ipc.new_file(file, schema).write(table)`, inside `with open(...) as file`, replaced the old file with one that no reader opens.

**Cause.** That writer does nothing as it is dropped, and the program's own `close` was trusted. This is one case of [a bug that stays open](pyarrow-publishes-half-a-file.md).

**Fix.** Once Arrow has taken a file, the writer is known by its first two writes, the format's magic and its padding. Until the magic is written again, `close` raises `Invalid`.
A copy of a damaged file comes in other pieces, and is saved. A stream is valid without its end mark, and is saved too. A writer that has written nothing is not seen.

**Test.** `test_an_ipc_file_with_no_footer_is_not_published`, in `integrations/python/tests/test_lent_files.py`, failed without the fix in all twelve cases. The next test checks lookalikes.

**Cost.** With pyarrow loaded, a binary file outside a transaction also reads the stack when new code asks whether it is closed. Arrow's writes pass through one more function.

**Attempt to break it.** An independent review copied whole and cut IPC files through Arrow in pieces of 1 to 64 bytes, wrote them through buffers of ten sizes, and put two in one file. All were saved.
A file that was emptied of an unfinished one and used for other content was refused. Truncating to nothing now forgets the writer, and `test_a_file_may_be_emptied_…` failed without that.
A program that itself wrote those two pieces [was refused too](ipc-lookalike-is-refused.md), which is fixed.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
