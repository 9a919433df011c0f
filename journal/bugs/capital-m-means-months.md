# `2M` was two months in a flag, and two minutes in a job's spec

**Showed.** It was found by reading, in the unreleased work.

**Cause.** The two have different parsers.

**Fix.** A flag refuses that unit.

**Test.** `a_capital_m_is_refused_since_it_may_mean_months_or_minutes` failed without the fix, and passes with it.

**Cost.** A script that wrote months so must write `2months` or `60d`.

**Attempt to break it.** An independent review tried `2M`, `2 M` and `2Ms`. All are refused.

**Found by.** A reading of [the unreleased work](../unreleased-work.md).
