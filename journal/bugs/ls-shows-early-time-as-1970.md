# `ls -l` and `stat` showed any time before 1970 as its first second

**Showed.** A file of 1960 was listed with `1970-01-01T00:00:00Z`. `--json` and `get` had it right.

**Cause.** The time was converted to an unsigned number.

**Fix.** Such a time is shown as `@` and its seconds, which `date -d` takes.

**Test.** `a_time_before_1970_is_not_shown_as_that_year` was seen to fail on the program from before.

**Cost.** None.

**Attempt to break it.** An independent review tried whole and broken seconds before 1970, and its first moment, in `ls -l` and `stat`. Each
was shown right.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
