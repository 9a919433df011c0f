# Spark wrote to the local disk once its mount had died

**Showed.** The mount was killed in mid-session, and so unmounted. The next `INSERT` succeeded, into the bare folder.

**Cause.** A path counted as pactfs's only by the mounts of that moment.

**Fix.** A process remembers each folder on which it has seen pactfs, and refuses paths below one that is bare. One that has never seen the mount cannot tell such a folder from any other, as the guide says.

**Test.** `test_a_table_whose_mount_has_gone_is_neither_read_nor_written_on_the_local_disk` failed without the fix.

**Cost.** A session cannot use the local folder beneath a mount that it has seen.

**Found by.** An independent test of the clients and connectors.
