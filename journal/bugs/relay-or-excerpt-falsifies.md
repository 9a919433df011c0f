# A datanode that relays or cuts a read can falsify it (open)

**Showed.** By reading. A relay can change what it passes on. A read of up to 8 KiB carries the datanode's sum and not the writer's.

**Cause.** Readers check only CRCs, which the sender can make anew.

**Fix.** None has been tried.

**Test.** None. It takes a forged datanode.

**Found by.** Independent reviews of [routes](../reviews/routes-0.8.0.md) and of [short reads](../reviews/bytes-0.8.0.md).
