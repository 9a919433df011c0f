# Read tickets name byte ranges

**The problem.** A read ticket named a block. Blocks never change, so a block keeps bytes that its file has since overwritten or
cut off. A user who copied a private file, blanked a patient's name and shared the copy had shared the name too: a reader who
spoke the protocol himself got the whole block.

**Why our checks missed it.** The hostile tests tried forged and stolen tickets. None asked what an honest ticket gives, and
our own client cuts the extra bytes off before anybody sees them.

**The options.** They were weighed on paper, and only the last was built.

| option | why not |
|---|---|
| Rewrite a block when part of it is overwritten | A small write would cost a block, and copies and snapshots still need the old bytes. |
| Tickets for whole chunks | That still gives away up to 32 KiB on each side of a range. |
| One ticket for each extent | The coordinator would sign once for each extent of a fragmented file. |
| One ticket with all of a block's ranges | It goes with every request for any of them, so the bytes sent grow as the square of the extents. |
| Tickets of up to 32 ranges, and the datanode blanks the rest of a chunk | Chosen. |

**What it costs.** A chunk that a reader may see only in part is decompressed by the datanode, and travels uncompressed. A long read
has two such chunks at most for each extent, but a short read has no others. This has not been timed. For these chunks the sum that
the reader checks is the datanode's, made just after it has checked the writer's.

A datanode refuses a chunk of which the tickets name nothing, so that a mistake in a client gives an error and not zeros.
