# Scheduled snapshots were shed for bytes that compress to nothing

**Showed.** On full disks a scheduled snapshot can be deleted for almost no gain, if what it keeps compresses well.

**Cause.** The gain is counted before compression.

**Fix.** Before it sheds, the coordinator asks the datanodes how much disk the blocks in question take. The gain must also be over one block, since a datanode with less room takes none.
A size in each block's row would not have covered those that are stored already, and a datanode's mean ratio is wrong for just such files.

**Cost.** Each look takes a heartbeat or two more, and one for each 4,096 such copies on a datanode. The question is of format 6, so a datanode of 0.5.0 counts as gaining nothing.

**Test.** `none_is_shed_for_bytes_that_compress_to_nothing`.

**Found by.** An independent test of the fixes to backups and snapshots.
