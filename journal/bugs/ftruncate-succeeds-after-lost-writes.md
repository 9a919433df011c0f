# `ftruncate` succeeded on a descriptor whose writes had been lost

**Showed.** An independent review found it. The documents say that such a descriptor fails from then on.

**Cause.** A change of attributes did not look for a loss.

**Fix.** It does if it comes with a handle.

**Test.** The last step of `mount::durability::until_a_writer_knows_that_its_writes_are_lost_nobody_is_shown_the_file_without_them`. That test failed
on the program before the fix. There is no reproduction.

**Cost.** None.

**Attempt to break it.** An independent review only read the code and ran the test, and found nothing.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
