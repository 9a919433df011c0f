# A large block cannot be stored over a link of less than about 140 KB/s

**Showed.** At 80 KB/s, `put` of 1 MiB failed after about 40 s, "the ticket has expired", though bytes were crossing all the while. Nothing was committed.

**Cause.** A block goes in parts of 1 MiB, and a datanode looks at a part's ticket only when all of the part has arrived. A ticket lives for 10 s, and may be 2.5 s old when it is sent.

**Fix.** None has been tried. Tickets must stay short-lived, and a datanode remembers a revocation only for twice their life, so it cannot simply go by when a part began to arrive.
Parts could shrink on a slow link, or a datanode could hold a late part until a fresh ticket follows. Either changes the protocol.

**Test.** `bugs/open/put-fails-on-a-very-slow-link`, which takes about 40 s.

**Cost.** None.

**Attempt to break it.** There is no fix to break.
