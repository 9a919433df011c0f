# A `stat` of a removed working folder conflicted with any new name in `/`

**Showed.** Under `run --mount` a command removed its working folder and then tested for `.`. It lost a conflict to an unrelated `mkdir`, and was told that it had listed that folder.

**Cause.** The mount sought the folder by its number, which listed those above it.

**Fix.** A folder that this mount has removed is not sought.

**Test.** `mount::moved_folders::a_folder_that_the_transaction_has_removed_is_not_sought`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester reran the reproduction, which exits 0, and in one transaction removed, made again and moved a working folder. It found nothing.

**Found by.** An independent tester of the clients.
