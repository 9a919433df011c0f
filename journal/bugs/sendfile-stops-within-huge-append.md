# `sendfile` can stop within another client's append of over 64 MiB (open)

**Showed.** It is what is left of [the seek that stopped within an append](seek-stops-within-large-append.md).

**Cause.** The door grows a file by over 64 MiB in two writes. `sendfile` and `splice` ask for no size, and so can meet the one in between. A `read` can too, if both come just after its question.

**Why it is open.** One write of any size would close it, but every idle descriptor would then fetch all that anybody appends, however much. We raised the bound from 1 MiB instead.

**Test.** `bugs/open/sendfile-stops-within-huge-append`.

**Found by.** [An independent tester](../reviews/growth-and-winners.md).
