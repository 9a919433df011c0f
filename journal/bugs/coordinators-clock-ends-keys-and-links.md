# A coordinator's wrong clock ends S3 keys and links (open)

**Showed.** While the coordinator's clock was 400 days ahead, keys and links were refused as expired. One link was then "no such link", and that outlasted the wrong clock. No file is affected, and nobody gains a right.

**Cause.** A token's row has the wall-clock time at which it ends. Making a token removed its user's rows that had ended long enough ago, by the same clock.
By reading, a clock that is behind makes a token last longer.

**Fix.** The lasting part is mended. A row now goes only when its user has 1,000 and makes another: a revoked one, or else the first to have ended. So under a wrong clock only a user with 1,000 good ones can lose any.
The refusals remain. Users' snapshots count the time served instead, but a token should end on time even after days without a coordinator.

**Test.** [A script](../../bugs/open/coordinators-clock-ends-keys-and-links) for the refusals. `a_key_that_is_made_while_the_clock_is_far_ahead_takes_no_other_away` failed before.

**Found by.** [The fault check](../runs/promise-checks.md), with `--gateways`.
