# Block ids could come again if the clock was rolled back with the namenodes

**Showed.** Found by reading. Two reigns that began from the same rows at the same time of the clock started within 1,000 of each
other. A clock that stands, or machines that go back to a snapshot, could bring that about.

**Cause.** The leap of [restored-namenodes-swap-in-anothers-bytes](restored-namenodes-swap-in-anothers-bytes.md) was left to
chance only when the clock was behind the rows.

**Fix.** Every leap adds a random amount of up to 2^31, and the clock counts that much for each second. A right clock still rules
a repeat out. With any other, the chance of one is at most about the number of sessions or compactions in the two histories, over
2^31.

**Test.** `leaps_from_one_place_land_far_apart_though_the_clock_is_rolled_back_too`, in `crates/base/host/src/runtime.rs`. It failed
without the fix.

**Cost.** Session ids have 19 digits, and take one more byte in rows and messages. Commands give them only inside strings, so no
reader of JSON rounds them. With a clock that is far behind, the leap is smaller than it was.

**Attempt to break it.** An independent review only read it, and found nothing. The sum cannot overflow, whatever the clock says.

**Found by.** An independent review; see [blocks-fixes](../reviews/blocks-fixes.md).
