# A large block could not be stored over a link of less than about 140 KB/s

**Showed.** At 80 KB/s, `put` of 1 MiB failed after about 40 s, "the ticket has expired", though bytes were crossing all the while. Nothing was committed.

**Cause.** Four things each assumed a speed. A datanode looks at a part's ticket when all of its 1 MiB has arrived, and a ticket lives for 10 s. It threw a copy's parts away when none had come for 12 s.
A writer saw only the bytes that its own kernel took, so a part that lay in the buffers on the way seemed to have stopped. And a put that broke off after a long time had no timeout left for a second try.

**Fix.** While a put is unanswered, its writer sends fresh tickets after it, on a connection of their own. A datanode lets a late part in if the newest of those would be let in at that moment, and keeps
the block's other parts meanwhile. So nothing is stored without a fresh ticket of a transaction that is not revoked, as before. While a frame is slow to arrive its receiver says so, and the sender then
waits on, for up to 15 s of silence. The timeout begins anew with each receipt, and after each of up to three long puts that break off. A writer with three slow puts of one block starts no more.
[Repair](repair-fails-on-a-very-slow-link.md) and [reads](slow-read-has-no-second-try.md) had the same mistakes.

**Test.** In `crates/app/cli/tests/program/slow_links.rs`, `a_block_is_stored_though_its_one_part_…`, `…_its_parts_come_further_apart_…` and `…_all_of_it_lies_in_buffers_on_the_way`; in
`crates/access/client/tests/scripted/retrying.rs`, `a_put_that_breaks_off_…`. All four failed without the fix, and the reproduction then exited 0. The datanode's `a_late_put_is_let_in_…` tries forged, stolen, old and revoked renewals.
With the kernel limiting a client's whole link, puts ended well at 8, 20, 30, 50 and 75 KB/s, also with a datanode killed, paused for 24 s or cut off for 24 s. The limit of three slow puts has no test.

**Cost.** The protocol has a new request and a new empty frame. A put that lasts over 2.5 s opens a third connection to its datanode, and asks for a ticket every 2.5 s. A call on a connection that has just been slow is given up
after 15 to 20 s of silence instead of 5 s, though other datanodes are asked as soon as before. Progress shows only in TLS records of 16 KiB, so each connection still needs about 3 KB/s.
A client whose own link is slow may send spare copies: 2 MiB took 14 MiB of a link of 50 KB/s, with six datanodes and three copies wanted. A copy whose connection breaks begins again.

**Attempt to break it.** An independent review read the gate for a way to store or overwrite with an old, revoked or another's ticket, and found none. The rest was on real processes. A put at 40 KB/s whose transaction was aborted
failed 12 s later, when its part had arrived, and left nothing on the disks. One whose only other datanode was paused failed 49 s later. At 700 bytes a second a put failed after 76 s, and changed nothing.
One user sent 23 GiB of the new frames, empty and not, to three namenodes and a datanode, and dripped bytes into 200 connections to each. None grew by more than 21 MB, and a put of 6 MiB took 0.5 s instead of 0.2 s.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
