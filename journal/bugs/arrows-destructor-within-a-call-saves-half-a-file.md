# A destructor of Arrow's that runs within a call saves half a file (open)

**Showed.** Outside a transaction, a compressed or buffered stream of pyarrow's is abandoned, and is then dropped by a call such as `list.clear`, or as a function returns. Its part replaces the old file.

**Cause.** The destructor makes the same calls as `stream.close()`, and in both cases Python's stack shows only a call.

**Fix.** None. Only the machine's own stack differs, and [reading that](../python-without-guesses.md) broke with new releases. Refusing every `close` from Arrow would refuse sound programs.

**Test.** `test_a_stream_that_is_dropped_within_a_call_publishes_nothing`, which is expected to fail.

**Found by.** Reading, while its family was mended.

**An independent review** upheld this: the calls are identical.

**Other ways.** Python's own text and buffered layers do the same when they lie over a program's wrapper, and go as a function returns or in a cycle. `test_layers.py` has those cases. The text file that a cache's `open` gives [is now ours](../python-caches.md), and is safe.

**Why no rule can decide it.** Take `list(map(NativeFile.close, streams))` and `streams.clear()`, each after the same writes and a caught exception. The first must save and the second must not. In both, our file gets the same `write` and `close` from C++, beneath one Python frame that is at a call. Only the callee differs, which is on the machine's stack or the frame's stack of values, and Python shows neither.

**On [a local disk](../reviews/local-disk-0.8.0.md).** The same program goes wrong there too.
