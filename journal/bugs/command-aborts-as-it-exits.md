# A command that had succeeded could die of SIGABRT as it exited

**Showed.** One `pactfs cat` in a test, on a busy machine, with no message. 21,000 more did not.

**Cause.** Commands leave their runtime's threads running as they exit. AWS-LC's destructor shuts its random generators. A thread that then asks for its first random bytes takes its own lock for writing and
again for reading, glibc answers `EDEADLK`, and AWS-LC aborts. We did not catch the `cat` doing so, but a C program of eight lines, with a slow destructor and a late thread, aborts in the same silent way.

**Fix.** The program leaves by `_exit`, from a handler that runs before the destructors. The same handler mends the C program. `exit.rs` has the test.

A program that uses the Python package owns its exit, so there each thread draws a random byte before the first call goes on. A later draw only blocks that thread. The test beside
`prepare_thread_for_exit` shows both outcomes.

**Left.** A Rust program that calls `process::exit` while its runtime runs must call that function itself. One that returns from `main` has stopped its threads.
