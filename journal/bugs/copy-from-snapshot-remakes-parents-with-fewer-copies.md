# `cp --at -r` makes missing parents without their copies and coding (open)

**Showed.** `/a` had 5 copies and was removed. `cp --at s -r /a/x /a/x` made it again with its owner and mode, but with 3.

**Cause.** `parents_as_they_were` carries only owners, modes and times. No fix has been tried.

**Found by.** An independent test of the operator's tools. Release 0.5.0 has it too.
