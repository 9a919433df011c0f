# `fsck` passed a store that the next start would set aside, and a scrub could forget what another had found

**Showed.** In an independent review the first bytes of a running namenode's store were overwritten. `fsck` passed, and the next start set the whole
store aside. By reading, a slow scrub in the background also cleared the damage that `fsck` had found meanwhile in a page that it had passed.

**Cause.** Those four bytes mark a store as condemned, and no scrub read them. And whichever scrub ended last had the last word.

**Fix.** A scrub reads the mark. Only a scrub that began after damage was found can clear it.

**Test.** `a_scrub_finds_rot_that_the_next_open_would_take_for_a_condemnation` in `store/tests/store/last_copy.rs`, and
`only_a_scrub_that_began_after_damage_was_found_clears_it` in `replica/src/scrub.rs`. Both failed without their fixes.

**Cost.** None known.

**Attempt to break it.** An independent review changed one byte of the mark in a running namenode's store. `fsck` named that namenode, and passed once
it was mended. The race of two scrubs was only read, and nothing was found.

**Found by.** An independent review; see [namenodes-fixes](../reviews/namenodes-fixes.md).
