# With disks of unequal size, a user could fill two namenodes, and then nothing committed

**Showed.** The smallest disk filled and was evicted. The reserve then went by the roomiest, so the second filled too, and not even a removal could
commit.

**Cause.** A namenode that was no member gave no figure, and was assumed to have room.

**Fix.** Growth is admitted only while two members are known to have room for it. A member that is slow to answer counts with its last figure, less
what has been charged since. If a namenode that is silent or no member may have room, the commit waits for it for up to 20 s, and is then refused.

**Test.** `an_evicted_namenode_with_a_full_disk_lends_no_room` and `one_full_namenode_beside_an_absent_one_makes_writes_wait_and_refuses_none` in
`sim/src/scripts/sick.rs`. Both failed without the fix. The second replaces `one_full_namenode_beside_an_absent_one_is_no_lack_of_space`, which
demanded the unsafe rule. It still allows no write to fail, but has the absent one return, and requires that writes waited. The reproduction exits 0.

**Cost.** With one namenode in its reserve and another down, writes that add anything now wait, and then fail. Namenodes must be able to reach each
other's port for clients. `Room` changed on the wire.

**Attempt to break it.** An independent review reran the reproduction, which exits 0, and read the fix and the replaced test, which it [judged as
strict](../reviews/namenodes-fixes.md). It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
