# Writes from before a pause can commit after their lock file has passed on

**Showed.** The lock's next holder read a counter twice, and it changed in between.

**Cause.** A write in place to another file than the locked one is checked only by its version.

**Fix.** Every edit that is made under an exclusive lock commits in that lock's session, as only appends did. Stores and truncations name no thread, and go by the process that opened the file.

**Cost.** A process that holds any exclusive lock loses all that it has yet to commit if its mount's session ends. The guide already said so.

**Test.** `mount::durability::a_mount_that_was_paused_past_its_session_loses_only_what_another_has_written_meanwhile`. It asserted this bug, since it wrote the file that is kept under the lock.
It now writes that before the lock, and also writes, stores to and truncates other files under it.

**Found by.** Reading, while [later writes were fenced](lost-locks-holder-still-writes-in-place.md).
