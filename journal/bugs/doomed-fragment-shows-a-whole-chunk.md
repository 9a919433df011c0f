# A fragment that was being deleted gave more of a chunk than a ticket named

**Showed.** A modified client with a ticket for 10 bytes of a coded block asked for just those, and got their whole chunk of 32 KiB, which may have bytes that were overwritten or cut off.
The datanode had to hold a fragment that was doomed and not yet gone, as just after it has been moved. The store then refused the read without checking its range, and the chunk was gathered from other holders.

**Fix.** A degraded read checks that its range is whole chunks.

**Test.** `a_fragment_that_is_being_deleted_yields_no_more_of_a_chunk_than_was_asked_for`.

**Found by.** [An independent review](../reviews/routes-0.8.0.md).
