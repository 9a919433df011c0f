# Commits that a turn held back kept its holder from committing

**Showed.** A retry with priority lost 13 times in a row to its own user's bulk writes, though it took a third of a second.

**Cause.** The commits that waited for its turn kept all of the user's permits.

**Fix.** [The rule](../waits.md): no permit is kept between two passes.

**Cost.** None beyond that rule.

**Test.** `commits_that_a_turn_holds_back_let_its_holder_commit` in the simulator, which failed before.

**Found by.** An independent test of the core.
