# A holder whose disk hangs holds up a whole crowd (open)

**Showed.** In the simulator, 96 machines read a file of 12 MiB while one holder's disk hung. They took 10 to 20 s, of the 30 s that a read may take. Without routes they took 0.3 to 0.6 s.
The holder answered every probe, so it was never silent. No piece came from it, so it was never slow.

**Fix.** A holder that has sent nothing but answers to probes for about a second is asked last, for the next 5 s. The reads take 1.7 to 2.2 s, and up to 3.3 s if the file is coded.

**Tests.** `a_holder_whose_disk_hangs_is_passed_over` and `so_is_the_holder_of_a_fragment`.

**Still open.** The crowd still waits 2 to 3 s, where plain reads wait 0.5. A substitute relay waits for its own disk without a limit, and an urgent repair behind four large fetches. It has no test. It takes a crowd of machines, and has been seen only in the simulator, whose tests allow that time.

**Found by.** [An independent review](../reviews/routes-0.8.0.md), before the release of routes.
