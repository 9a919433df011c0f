# A chain was stale as soon as it had published, if its first job had made the project's folder on a mount

**Showed.** The first job ran `mkdir -p /pactfs/project/logs`, and the second published in `/project`. This came with [another fix](file-missed-beside-the-output-is-forgotten.md), and was never released.

**Cause.** A kernel looks up each name before it makes it, which counted as missing all below it.

**Fix.** A name that a transaction has missed exactly once, and that its mount then makes, was missed by the kernel alone. Its row says so, and nothing below it counts unless a task looked there. Removing the name ends that excuse: an independent test found that a miss before a second `mkdir` was forgotten. So a transaction's mount no longer answers by itself for names in a folder that it has just made.

**Test.** The cases `made`, `missed-by-command`, `made-by-command` and `missed-by-mount` in `jobs/moves.rs`.

**Cost.** A transaction's mount sends one more request for each name that it makes in a new folder.

**Found by.** An independent test of jobs.
