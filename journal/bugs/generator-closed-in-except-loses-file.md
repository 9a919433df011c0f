# A generator that was closed in an `except` block still discarded its file in silence

**Showed.** One stage of a pipeline closed the next in `except GeneratorExit`, or a program closed its sink in `except StopIteration` or `except EOFError`. `close`
returned, nothing was saved, and the transaction could commit without the file.

**Cause.** [The first fix](generator-discards-file-in-silence.md) kept quiet whenever another exception was being handled, and trusted that to reach the program.

**Fix.** Such a file always spoils its transaction, and something is always raised: the other exception if it is a real one, as by any `close` in an `except` block, and
otherwise `Invalid`.

**Test.** The first two tests of `integrations/python/tests/test_sound_programs.py` failed without the fix.

**Cost.** A program that catches the failure for which such a generator was closed can no longer commit that transaction.

**Attempt to break it.** An independent review closed and dropped four kinds of generator in a transaction, under five kinds of exception and none, and closed an asynchronous one.
Each either saved its file or raised, and no transaction committed without it.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
