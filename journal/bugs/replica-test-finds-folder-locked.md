# A test of the replicas once found a restarted node's folder locked

**Showed.** Once, in `crates/meta/replica/tests/cluster.rs`. A node that had been killed was started again, and was refused its folder as "in use by another process".

**Cause.** Probably, but not provably, a sibling test that forked `cp`. The nodes of all these tests share one process, and a forked child holds its locks until it starts its program.
A real node is a process of its own, whose locks end with it.

**Fix.** The tests copy folders without forking (`06686bb`), and the harness waits up to a minute for a killed node's lock (`76b3dbc`). The wait also covers the other possible cause, a thread of the killed node that is slow to let go.

**Test.** None of its own, since the fault was in the tests. A lock that is never released still fails them.

**Cost.** None.

**Attempt to break it.** An [independent review](../reviews/changed-tests.md) read both changes, and found the tests as strict, and no other fork in them. It did not try to reproduce the failure.

**Found by.** A run of the tests.
