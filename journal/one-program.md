# One program for nodes and for tasks

`pactfs` is both a server that runs for months and a command that tasks start thousands of times a night. The two want
different things of the allocator and the linker. Every figure here comes from a 32-core virtual machine that was also
compiling (load 20 to 70), where `/bin/true` took 1.1 ms of CPU and `bash -c :` 2.3 ms.

## Starting inside a transaction

A joined command reads no configuration, makes no TLS connection and starts no thread. We expected that to make it start in
about a millisecond. It does not: page faults are most of what is left, 116 of them from relocating the program.
`pactfs stat /` under `pactfs run`, median of 600 interleaved runs:

| build | CPU, ms | faults |
|---|---|---|
| first version, glibc's allocator (54aaae2) | 4.25 | 345 |
| the same, not position-independent | 3.77 | 259 |
| flags built only for the command typed (06e39ab) | 4.00 | 310 |
| that, with mimalloc | 4.93 | 278 |
| that, with mimalloc and no huge pages: **kept** (3bea6a5) | 4.00 | 399 |
| that, linked statically at a fixed address | 2.58 | 237 |

What came of this later is in [starting-a-task.md](starting-a-task.md). Static linking would save 1.4 ms a call. It was not taken, because it gives up address randomisation in the servers and
the system's name-service plug-ins. It is the next thing to try if tasks' calls show in a profile of the night:
`cargo rustc --release -p pactfs --bin pactfs -- -C target-feature=+crt-static -C relocation-model=static`.

A wrong turn: timing a command that *fails* to find its socket made the static build look slowest. `RUST_BACKTRACE` was set,
so that run also collected a backtrace.

## The allocator

`bench meta --scale 0.5`, two runs each; memory 12 s after storing 200 MiB.

| | stats/s | renames/s | creates/s | idle datanode, worker (MiB) |
|---|---|---|---|---|
| glibc | 200k, 143k | 55k, 51k | 72k, 54k | 19, 12 |
| mimalloc | 233k, 236k | 74k, 62k | 47k, 54k | 36, 25 |
| mimalloc, no huge pages | 234k, 236k | 67k, 65k | 51k, 73k | 14, 13 |

Creates, and `bench stream`, differed by less than their noise. With huge pages a datanode breaks its 30 MiB budget, and every
start zeroes 2 MiB. Without them mimalloc keeps its gain on stats and renames, and costs nothing that we could measure.

## Local clusters

13 nodes were ready in 0.3 s, and in 0.1 s on a restart; 1,007 (500 datanodes, 500 workers) in 5.5 s, each datanode and worker
at 13 MiB on average and at most 6 threads. One run each. The choices below are reasoned, not measured.

- **Ports** come from outside the ephemeral range, or any outgoing connection could take a stopped node's. Probing cannot see
  another cluster's stopped node, so clusters also claim blocks of ports. A loopback address for each cluster would need
  neither, but scripts expect 127.0.0.1.
- **Is it running?** is answered by pid, start time and boot. A killed process shows as a zombie while its other threads still
  hold its ports and its folder's lock, so it counts as running until they are gone; `start` straight after `ps` then works.
- **Stopping is SIGKILL.** Nodes must survive it anyway, and it ends paused ones.
- **A panic aborts in every build.** In the first test run, a panic in one task of an unwinding build left namenodes that
  answered but never served, and each test waited out a minute to say only "writes cannot commit".

## `run` inside `run` is refused

A command that fails must leave none of its changes, and a participant cannot undo steps that it has applied. Joining the outer
transaction would break that promise, and beginning another would break the outer one's. Savepoints would allow it.
