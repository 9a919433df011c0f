# A mount kept asking for the size of a file whose commit was waiting for answers

**Showed.** On an overloaded machine `mount::late_answers::readers_of_a_renamed_file_find_an_append_where_it_has_landed` failed once, with `EIO` from `fsync`.
Its rig holds back every answer to the mount until a rival has committed an append, one answer at a time. With a pause of 600 ms added to each, it failed in the same way twice in two runs.

**Cause.** The block of the write was not stored within the client's 30 s, since the answers that it needed waited behind others. The [watch on sizes](sendfile-misses-growth.md) had added to those.
It went on asking about a file that it knew to have grown, although it can do nothing with an answer until the file's commit has ended. The original failure left no log of the mount, so this is inferred from the runs with pauses.

**Fix.** A file is not asked about while the mount is still catching up with it. With pauses of 600 ms the test then passed, after 52 appends where there had been 75, as it does with no watch at all.
With 700 ms `fsync` still fails, and with no watch it does at 800 ms. The other answers are to probes and renewals, and a link that carries under two answers a second is an outage to a writer.

**Test.** `mount::watching::a_file_that_is_known_to_have_grown_is_not_asked_about_while_it_commits`. It fails without the fix.

**Cost.** None.

**Attempt to break it.** An independent tester alternated 80 appends on a mount with 80 by command. All were kept, and `sendfile` on the open file followed within 50 ms. No slow link was tried, and nothing was found.

**Found by.** A run of the test suite on an overloaded machine.
