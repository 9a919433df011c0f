# A command that was held up now and then outstayed a short timeout by minutes

**Showed.** With every namenode down, `ls --timeout 2s` and `status --timeout 2s` were stopped for 1.6 s in every 9. Both still ran after 44
s, when they were killed.

**Cause.** The fix of [starved-client-gives-up](starved-client-gives-up.md) put every deadline off by up to five minutes, even the half
second that a client allows for closing its session.

**Fix.** A wait is put off by at most ten times its own length, but may always be by 10 s. Nothing changes for a wait of the default 30 s.

**Test.** `a_short_call_is_not_drawn_out_for_minutes_by_hold_ups_that_go_on` failed without the fix, and passes with it. The two commands
then ended after 22 s and 11 s.

**Cost.** A starved process gives up a short wait sooner, such as that for one datanode. The starved crowd was not run again.

**Attempt to break it.** With every namenode down, an independent review stopped `ls --timeout 2s` for 1.6 s in every 4. It gave up after 23
s, within the new bound, where `e9bd3a6` took 3 s. Left alone it took 2 s. 200 commands at once on a healthy cluster all passed.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
