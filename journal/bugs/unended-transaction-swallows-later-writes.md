# An fsspec transaction that is never ended swallows later writes (open)

**Showed.** A function calls `start_transaction`, catches an exception that skips `end_transaction`, and goes on. Its later writes never commit, and only a warning at exit tells.

**Cause.** Until the exit it makes the same calls as a sound program that catches an error inside its transaction, and ends that later.

**Fix.** None, for that reason.

**Test.** `test_a_write_is_saved_after_its_own_function_has_caught_an_interrupt`, which is expected to fail.

**Found by.** Reading, while its family was mended.

**An independent review** upheld this. But `note_unsaved` could make such a process exit 1, which is left to try.
