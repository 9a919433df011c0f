# The writes of a failed `close` committed afterwards

**Showed.** A program appended its record again after `EIO`, and had it twice.

**Cause.** A second try had queued behind the `close`, and the writes were given up only when that had ended.

**Fix.** They are given up at once, and that try is aborted.

**Cost.** None. [One case is left](failed-close-commits-beside-another-appender.md).

**Test.** `mount::losses::writes_whose_close_has_failed_are_not_committed_by_a_try_that_was_waiting`.

**Found by.** An independent test of the clients.
