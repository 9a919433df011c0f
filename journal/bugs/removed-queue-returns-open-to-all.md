# A removed queue came back open to all

**Showed.** A queue with only held scripts could be removed. When they were released it was back, with no cap and no group.

**Cause.** The removal counted only scripts that were ready or running. Nor did it see work that was being submitted just then.

**Fix.** It counts every script that has not ended. Work on its way in holds a pass, which counts too, and none is given while a removal is being recorded.

**Cost.** None.

**Test.** `a_queue_with_a_held_script_is_not_removed`.

**Found by.** An independent test of batch scripts.
