# A stranger's silent sockets delayed everybody's commands

**Showed.** With 12,000 sockets open to a namenode, which takes no key, commands waited 12 to 30 s.

**Cause.** A port shook hands with 4,096 at once, and accepted no more until one of them ended or timed out.

**Fix.** When those places are full, the address that holds the most loses one, if it holds over 256: its oldest that has sent nothing, or
else its newest.

**Test.** `silent_sockets_make_way_for_a_peer` was seen to fail without the fix. The case with 12,000 sockets had no script, and was not run
again.

**Cost.** A crowd of honest clients on one machine is hung up on at a full port, where it used to wait. A stranger with more than 16
addresses can still fill the places.

**Attempt to break it.** An independent review filled the places from 256 addresses, and nobody made way. The bound of 256 is now 4, so it
takes over a thousand addresses. `a_stranger_with_many_addresses_makes_way_too` was seen to fail without that. A crowd of honest machines is
now hung up on at a full port too.

**Found by.** The independent reviews of `e9bd3a6`, which left no script for it.
