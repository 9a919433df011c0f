# A script that waited for another's file deadlocked at a queue's cap

**Showed.** In a queue of four cores, a script of one waited for a file. A script of four then held the cap, and the narrow one that would make the file never started.

**Cause.** [A wide script holds its cap](../caps.md) until the running ones end. The scheduler knows that one waits for another only if it has submitted or follows that.

**Fix.** A hold with no known end gives way for one tick after 30 s, then after 60 s more, and so on. One whose end is known from time limits stands, as a reservation of a worker does.

**Cost.** Behind scripts with no limits, a wide one may wait a few times as long as the longest of them. That is reasoned, not measured. The waiting script idles until the hold gives way.

**Test.** `a_hold_with_no_known_end_gives_way_ever_more_seldom`, which failed before.

**Found by.** Reasoning about that fix, and an independent test of it. No release had it.
