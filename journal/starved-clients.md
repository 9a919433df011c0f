# A client that has no processor time

## The problem

`verify/crowd --night --nodes 100 --seed 30481874`, confined to 2 or 3 cores, [had failed](admission.md#small-crowds) and was never run again. At e9bd3a6 both still failed: the benchmark's driver gave up on a healthy coordinator.

That one process plays 600 analysts, who make 1,000 requests a second whatever happens, and the kernel gives it no more than any one of 200 nodes. It waited for a core four fifths of the time that it wanted one. Each step
of a call then waits seconds in the process's own queue, so its timeouts ran out on answers that it had not read. Earlier mends had each taught one timeout about that, and missed the others.

## What was done

| option | |
|---|---|
| a client clock that stops while the process is late | it would cover every timeout, but instants are compared with those of the vital thread, whose clock must not stop (reasoned) |
| each loop notices its own late timer, as before | a call that waits for a lock has no timer, and then finds its deadline gone |
| the process notes when any timer fires 0.5 s late, and nobody gives up until 10 s after the last such time | chosen: [`Host::postponed`](../crates/base/host/src/runtime.rs). It adds five minutes at most |

That made the crowd pass, and showed two ways in which the client fed its own overload:

- **It hedged against itself.** A read that was unanswered for 0.25 s went to the next copy, which meant another handshake. A datanode is now allowed 16 times the lateness of the timer that judges it.
- **Retries never refilled the budget.** Only resends to the coordinator did. So when thousands of tickets had expired together, their uploads tried again at 20 a second, and the last gave up.
  This failed the third run on 2 cores. A test of 3,000 such blocks fails with the same message without the mend, and takes half a second with it.

## Every run

All had that seed, on a machine whose other work shared those cores, so the times say little.

| program | 3 cores | 2 cores | the driver's longest stall, s |
|---|---|---|---|
| e9bd3a6 | **failed** | **failed** | |
| postponed timeouts | passed | passed | 92; 320 |
| and fewer hedges | passed | passed once, then **failed** | 76; 236 |
| and retries that refill the budget | passed | passed three times, one of them with the script in a session of its own | 88; 184 to 249 |
| and the last changes to admission and to datanodes' vitals | passed | passed | 94; 210 |

## What is still wrong

**The driver's stalls are long, but they are mostly its own.** During the run that failed, a separate process wrote a small file ten times a second. Its median was 5 ms and its longest wait 13 s, while the driver's writer waited for minutes.
The driver's profile is largely handshakes and closing connections: 600 clients each dial dozens of datanodes, up to the limit of 20,000 open files. Real analysts do not share a process. We left the benchmark alone, since it is the test.
We did not run the full crowd again.

**A starved coordinator still stands down**, once in most of these runs and twice in two. It is starved because it asks for more than its share of the cores, and its followers ask for less and are not. From inside, that is
the same as a busy neighbour on its own machine, where to stand down is right. We would next have namenodes exchange their machines' processor pressure, and stay in office when the others' is as high.
