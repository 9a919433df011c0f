# A namenode with little room can fill its disk as it starts, and stay out (open)

**Showed.** `after_a_restart_with_its_store_given_up` failed once in a whole run, and then 1 time in 10 by itself. The namenode had 6 MiB free and was 12 MiB behind. It logged "giving up the old store" every 10 s, and never managed to.
Nothing was lost, and the others served.

**Cause.** A namenode may choose a checkpoint over batches only once it has heard that all the others serve without it. By the log, this one had taken batches before that. They filled the disk, and emptying the store needs a little room.

**Fix.** On a tight disk, the first catching up waits for that news, for four times `namenode_silence` at most. The test then passed 30 times in 30, at a load of 100.

**Left.** A namenode that does not hear all the others in that time can still fill its disk. It then needs room from an operator.

**Still open.** That is so if another namenode is down as it starts. [A script](../../bugs/open/tight-namenode-fills-its-disk-as-it-starts) shows it.

**Found by.** A run of the tests.
