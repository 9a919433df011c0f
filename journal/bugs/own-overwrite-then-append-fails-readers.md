# An append after its own mount's overwrite fails readers that have followed another client's append

**Showed.** Seed 696033 of the mount's model died of `SIGBUS` in a run of CI, and then every time, with no fault too. A reader and an appender had followed another mount's append. A newer descriptor of their own mount overwrote the file's start, and after the next append the reader got `ESTALE`.
The model had not printed its seed, which we found from the first calls in its log. It now prints that first.

**Cause.** By reading, the newer descriptor has another version, so this is [the bug of another client's overwrite](append-after-overwrite-fails-readers.md) by another way.

**At first.** There was no fix. The one that was tried for that bug gave a wrong answer, which is worse than this error.

**Fix.** Readers no longer share a node with appenders, and take their own mount's overwrite. See [the design](../live-inode.md).

**Test.** `mount::followers::they_keep_their_version_if_another_client_overwrites_it_and_take_their_own_mounts_overwrite`.

**Found by** the mount's model.
