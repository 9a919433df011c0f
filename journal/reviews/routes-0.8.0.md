# Fixed routes, placement by backlog and the wider queue of repairs

An independent review of [routed reads](../routes.md), and of the changes to placement and repair that came with them.

## Found and mended

Each test was seen to fail without its change.

1. [A holder whose disk hung held up the whole crowd](../bugs/hung-holder-stalls-a-crowd.md), for 10 to 20 s.
2. [One connection could have any number of routed answers made](../bugs/routed-answers-fill-a-relay.md).
3. [A fragment that was being deleted gave more of a chunk than a ticket named](../bugs/doomed-fragment-shows-a-whole-chunk.md). The same code is in 0.7.0.
4. The security model still said that what is passed on needs a ticket for all of it, and a holder's hash. Neither is so now.

## What held, by reading

| question | answer |
|---|---|
| Are only ticketed ranges passed on? | To readers, yes. The relay uses the same gate and the same redaction as a holder, for a map's tickets too, and blanks a copy that is never cached. Between datanodes, no: a ticket for one byte moves the piece of up to 256 KiB that has it. Only a datanode's key may ask for pieces. |
| What can a stolen datanode key do now? | The same as before. It signs tickets, so it could always read any block. A relay can falsify any block that it passes on, since readers check only CRCs. [So could the tracker's passers](crowds.md), and the security model now says it. A revoked key is refused on dialed connections too. |
| Can a reader plant bytes? | No. Readers send none, the cache's key has the block's size and every holder's nonce, and a holder checks its nonce before and after it reads. |
| Can the cache be stale? | No. A copy that is repaired, coded or stored again under the same id has a new nonce. A rotten chunk fails its sum at each hop. A deleted block stays for 30 s, but needs a fresh ticket. |
| Can waits form a cycle? | No. A request joins only a fetch with no more hops than it has left, and each fetch asks only with fewer. |
| Does placement by backlog keep the rules for machines and racks? | Yes. It takes the best of eight draws, each under the same conditions as before. |
| Does a repair that waits at its datanode count as lost? | No. Reports list it among those that are running. |

## The limits that were loosened

The simulator's tests of a crowd allowed the busiest machine 1.5 to 2.75 times the file, and now allow 3 to 4. Over ten seeds with no faults the busiest sent 1.32 to 1.78 times, so the old limit of 1.75 depended on the seed.
With routes off and one disk hung it sent 14 to 15 times. So the new limits still catch the loss of routes, and the new one on the median catches a general rise. They would miss one machine whose share doubled.

The tracker's tests of the datanode went with it. Their successors check the same three things: tickets, planted bytes, and an earlier copy under the same id.

## Left

- A hung holder still costs a crowd about 2 s, where it costs plain reads 0.5 s. It is noticed only once its connection carries nothing else.
- A disk that is slow, but answers within 0.8 s, is not held against its holder.
- A substitute relay that holds the block itself waits for its own disk without a limit. Its reader moves on when the call times out.
- An urgent repair may now wait behind four large fetches, where it waited behind one.
- No test routes a read with a map's ticket. Nothing here was run on real processes, or under the fault check.
