# A namenode that gave up its store to make room filled its disk again, for good

**Showed.** `a_namenode_with_no_room_for_two_stores_gives_up_its_own_while_the_others_serve` failed once on a busy machine. When made to wait for a flush, it showed
the same with each of 2 to 13 MiB free. It had been passing in the moment between the namenode's admission and its first flush.

**Cause.** The others still had their whole logs, so the emptied namenode fetched batches and not the checkpoint that it had made room for. They took room twice,
in its log and in its store. The store could not be flushed, and so the log could not be trimmed.

**Fix.** A namenode that has emptied its store asks for a checkpoint.

**Test.** That test keeps its steps, and now also waits for a flush and looks for room. With the fix, the namenode stayed a member at each of those twelve sizes.

**Cost.** None.

**Attempt to break it.** None yet. A namenode that an operator has emptied may still fetch batches, and that was not tried on so tight a disk.
