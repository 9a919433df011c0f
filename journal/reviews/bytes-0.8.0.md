# The keyed sum, spans, direct writes and excerpts

An independent review of [the fewer passes over each byte](../fewer-passes.md), and of the short reads that came just before them. It includes the review of [the keyed sum's](../../docs/internals/block-sums.md) cryptography.
It found no loss, wrong answer or leak that a user can bring about.

## The cryptography

The construction is a universal hash followed by a pseudorandom function, and the code does what its page says. The page's bound was worked again, and holds.

| against | the plain sum | the keyed sum |
|---|---|---|
| a writer who wants copies to differ | 2^76 hashes, offline | about 2^48 uploads under one block id, and nothing offline |
| a writer who has also stolen a datanode's file | the same | **Nothing.** The blocks stay unnoticed after the secrets are replaced. |
| a datanode that lies to a reader | nothing, since readers check only CRCs | the same |
| a datanode that lies to a repair, or as it makes fragments | The new copy is refused, or the proof fails. | **Nothing**, if it keeps the CRCs. |
| rot | Scrubbing finds all of it. | Scrubbing misses one damaged chunk in 2^32, as reads do. |

The three losses follow from the design, in which the tag is only a label after the upload. The security model trusts nodes not to lie, and asks for new secrets after a theft.

| question | answer |
|---|---|
| Does the fixed nonce matter? | No. GMAC's output goes only into keyed BLAKE3, and is never stored, sent or logged. Nothing is encrypted under its key. |
| Are the keys used for anything else? | No. They come from the same keyed hash as tickets' signatures do, but no signed input can equal their purposes: each begins with the length and name of a claim's kind. |
| Who has them? | Namenodes and datanodes. Workers, gateways, mounts and users do not. |
| Can parts be reordered, or moved between blocks? | No. The block's tag covers its id, its size and the order. A part's covers its table, and so which chunks are compressed. |
| Is there an oracle? | A repeated part shows its writer whether two part tags are equal, with no sync. The bound counts parts, so it covers that. Only datanodes may ask `GetOfCopy`. |
| Does the kind survive a restart? | Yes: slots, the summary, rows and labels all have it. An unfinished copy's tags are made again from the disk. |
| New secrets? | They stop the cluster and abort open transactions, so no block has receipts under two keys. |
| Backups? | One of the metadata has the rows as they are. One of the files has sums of its own. |
| Formats 1 to 7? | Their sums have 19 bytes, and so are plain. No keyed one is stored before format 8 is in force. |

## Found and mended

1. **A writer's part could become part of a fragment.** The store joined an unfinished upload and a fragment of the same block, if the writer chose a plain sum. A repair takes over a tag on the strength of fragments, proved or not.
   Through the product it needs a fresh write ticket, and a datanode that loses the fragment's first parts just then, so it was shown only at the store. `a_writer_cannot_slip_a_part_into_a_fragment` failed before the change.
2. The documents did not state the two rows in bold above, and the changelog did not say that scrubbing rests on CRCs. They do now.

## What else held, by reading

| question | answer |
|---|---|
| Can a receipt be given for bytes that are not durable? | No. A direct write returns before its slot is written, and the segment's `fdatasync` follows both. A short or refused one is written again through the cache. |
| Can a buffer be reused while it is in use? | No. Direct writes are synchronous. A span keeps its file open, and no place in a segment is used twice. |
| Can a span show another user's bytes? | No. It is one whole part that the ticket names in full, and a rotten table cannot lead past the copy's end. |
| Is rot in a lent part made known? | Yes, the reader asks the same datanode again. Repair, coding and routes never take lent parts. |
| Can an excerpt show hidden bytes, or rot? | No. The datanode checks the writer's sums, and blanks as for a chunk. The reader then checks the datanode's sum and not the writer's, as for a chunk that is partly hidden. |
| Can leaving a datanode behind lose a stream? | No. It happens only after the stretch is on two disks. The datanode can be read from, and is enlisted again if it is needed. |
| Is Python's allocator sound? | Yes. Each path gives the system the layout that it allocated with, and a swap gives a buffer one owner. It keeps at most 33 MiB. |
| Do writes by Unix socket weaken S4? | The design asks for them. They follow the same handshake as reads, and no byte is sent before the server has confirmed the socket within TLS. |

One case is left. A writer can make a chunk whose CRC stays the same when its pages turn to zeros. After a power cut in that upload's sync, recovery would take the torn copy for whole, which a plain sum prevented.
Recovery cannot compute the tag instead, since the secrets may have changed. The writer cannot cause the cut, and can spoil only their own block.

## Tried

On ext4, with a file of 200 MiB in blocks of 64 MiB, two thirds of it incompressible. Every read gave the right bytes.

- Each of four datanodes was killed, and then each was paused, in the middle of a `put`.
- After new secrets: repair from a block's last copy, coding, reads with three fragments gone, and decoding to copies again.
- 450 short reads at the edges of chunks, parts, runs and blocks, of which 150 were of a coded file with three fragments gone.
- A trace of one datanode showed direct writes and `sendfile` in use.
- The recorded folders of formats 1 to 7 open, and their work goes on.

## Not looked at

A real power cut, hard disks, and filesystems other than ext4. How routes judge slow peers, which decides only speed. Python's allocator was read, and not run. The simulator's disk treats a direct write as any other.
