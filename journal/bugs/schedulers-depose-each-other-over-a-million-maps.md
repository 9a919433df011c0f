# Schedulers depose each other over a job of a million maps (open)

**Showed.** On a busy machine, a sort of 999,000 maps never began its reduces. The schedulers took over from each other every 15 s.

**Cause.** By reading, sealing and recovering go over every map under the board's lock. That outlasts the standby's patience, and each successor repeats it.

**Fix.** None has been tried. Those steps should take the maps a page at a time. A scheduler that was deposed while it was at work could also give its successor as long as it took itself.

**Test.** [A script](../../bugs/slow/schedulers-depose-each-other-over-a-million-maps).

**Found by.** An independent test of jobs.
