# A destructor of Arrow's that runs within a call saves half a file (open)

**Showed.** Outside a transaction, a compressed or buffered stream of pyarrow's is abandoned, and is then dropped by a call such as `list.clear`, or as a function returns. Its part replaces the old file.

**Cause.** The destructor makes the same calls as `stream.close()`, and in both cases Python's stack shows only a call.

**Fix.** None. Only the machine's own stack differs, and [reading that](../python-without-guesses.md) broke with new releases. Refusing every `close` from Arrow would refuse sound programs.

**Test.** `test_a_stream_that_is_dropped_within_a_call_publishes_nothing`, which is expected to fail.

**Found by.** Reading, while its family was mended.

**An independent review** upheld this: the calls are identical.

**Other ways.** Python's own text and buffered layers do the same when they lie over a cache's file, or over a program's wrapper, and go as a function returns or in a cycle. `test_layers.py` has those cases.
