# A wrapper that was collected published half a file

**Showed.** A subclass of `io.RawIOBase` whose `close` closes the file beneath was dropped half way, and replaced a good file. So did an object that closes its file by `weakref.finalize`.

**Cause.** A finalizer was known only by a function named `__del__`. That of `io` is in C.

**Fix.** `weakref.finalize` is known by the argument that only the collector passes. A stream is known by the mark that `io` puts on it or on a layer above it, or by being hidden from the
program while a collection runs. Reading the machine's stack was tried first, but Debian's Python shows no name there.

**Test.** `test_a_wrapper_that_is_collected_…` and `test_a_layer_of_pythons_…`, in `integrations/python/tests/test_quiet_failures.py`, failed without the fix, with and without a cycle.

**Cost.** A `close` that comes through such a subclass scans the heap, and collects the youngest generation.

**Attempt to break it.** An independent review closed files through buffers, compressors and archives in 33 sound ways, and none was taken for a finalizer. A text layer
over fsspec's caches [still published half a file](fsspec-cache-uploads-dropped-file.md), which is fixed.

**Found by.** An independent review; see [python-fixes](../reviews/python-fixes.md).
