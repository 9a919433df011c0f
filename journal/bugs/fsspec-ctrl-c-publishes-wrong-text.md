# Ctrl-C while an fsspec file closed could publish its text twice, or cut short

**Showed.** Of files that were interrupted at random, some held their text twice over, and some were valid gzip without its end.

**Cause.** Python's `TextIOWrapper` closes the file beneath it even when its flush is interrupted, and the buffer then repeats a write that had been
made.

**Fix.** `spec.open` uses our text layer. A write that begins and does not finish, to the raw file or to a compressor, makes every later `close`
refuse.

**Test.** In `integrations/python/tests/test_whole_files.py`: `test_ctrl_c_at_any_call_or_return_of_a_close_leaves_all_or_nothing`. The tests failed without the
fix. The reproduction then exited 0.

**Cost.** A file cannot be saved after one of its writes was interrupted.

**Attempt to break it.** An independent review reran the reproduction, read the fix, and interrupted zarr. That found
[zarr-writes-outlive-abort](zarr-writes-outlive-abort.md).

**Found by.** The independent reviews of `e9bd3a6`.
