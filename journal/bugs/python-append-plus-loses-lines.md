# Appenders with `a+` overwrote each other's lines

**Showed.** Four processes under one `pactfs run` wrote 2,000 lines, and 623 were committed.

**Cause.** `a+` asked for the size and then wrote there. An unbuffered `w` file raced on its position, and Python's text layer can drop what one
thread wrote while another flushes.

**Fix.** `a+` appends in one operation. A raw file has a lock, and our text layer holds nothing back.

**Test.** In `integrations/python/tests/test_whole_files.py`: `test_appenders_in_one_transaction_lose_no_line` and `test_threads_that_share_a_file_lose_no_line`.
The tests failed without the fix. The reproduction then exited 0.

**Cost.** Each write of text goes straight to the buffer. A million short lines took 0.56 s, on a busy machine with a debug build.

**Attempt to break it.** An independent review reran the reproduction and read the fix. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
