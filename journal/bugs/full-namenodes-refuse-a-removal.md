# On full namenodes, somebody else's job makes a removal fail (open)

**Showed.** A user filled namenodes of 48 MiB, while another user's job ran that used none of her files. She then removed her folders one by one, and about the fifteenth `rm -r` was refused.
Tried again each second, two passed after 4 and 5 s, and the next was still refused after 12. In two runs on 64 MiB, one `rm -r` of the whole tree then passed within ten tries. With the job cancelled, nothing was refused.

**Cause.** A job pins the whole filesystem. Removing what is pinned takes room, and is refused once half of the reserve is gone.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/full-namenodes-refuse-a-removal).

**Found by.** [The fault check](../runs/promise-checks.md), on seed 18201.
