# Giving up a silent namenode in 0.3 s

## The problem

Every commit waits for every member, so a paused or cut-off one stalled writes for the 600 ms of its silence. A lower fixed limit would evict healthy ones under overload.

## The rule

A peer is a suspect after 250 ms, plus three times [the worst recent lateness](../crates/meta/commit/src/jitter.rs) of any heartbeat or of our own tick. It is given up once every other peer that we hear misses it too, and after 600 ms in any case.
Suspicions travel in the heartbeat's list of stuttering peers, so no message changes. A peer of 0.2.0 voices none, and the wait is then much as it was. Safety rests on none of this.

A pause of one process [has since stopped counting](a-nights-failover.md) for the others.

## What failed

- **The adaptive limit alone.** When a coordinator lost 30% of its packets, single links timed out, and the view changed over bad ones. In the protocol's tests, 4 runs of 400 stalled for over 1.5 s and the worst for 2.7 s, against 1 and 1.6 s before.
  Waiting longer while a second namenode is late gave 3 and 2.7 s, and 280 ms gave 4 and 2.7 s. With the others' word it is 1 and 1.6 s again.
- **Ignoring our own long pauses,** as we ignore a peer's. After a whole machine had been paused, the first to wake accused the last.

## Measured

On real processes, at a load of about 57, a paused member stalled one writer for 0.30 s and a paused coordinator for 0.33 s, in one run each.
`bench overload meta --step-time 12`, on a development build and at a load of 70 to 90, evicted nobody in 90 s. The only change of view followed its own kill of the coordinator. [Two later runs of 15 minutes](runs/beside-the-peers.md#half-an-hour-of-overload-in-two-halves) evicted nobody either.

The price: a process that is held up for 250 to 600 ms with no warning is now evicted, and rejoins.
