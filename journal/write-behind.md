# Uploading outputs while they are written

**The problem.** What `outputs` names was uploaded only after its command had ended. In the [night of real programs](real-programs.md#the-account) the
longest chain waited for that twice, for 0.4 to 1.1 s and then for 0.6 to 1.5 s, when all of pactfs may add 2.7 s. The wait grows with the file. By
arithmetic, a merge that writes 100 GB in 12 minutes then needs 96 s more to send three copies at 25 Gbit/s.

**The options.** They were weighed on paper, and only the last was built.

| option | why not, or why |
|---|---|
| Tell users to write to stdout or through `mount = true` | Both upload as they go. But one cannot name its file, and the other costs more CPU and can conflict. |
| Watch writes with `inotify` | It does not say which bytes changed, and misses writes through a mapping. |
| Upload every file that matches, as it grows | `samtools sort` spills to names that match `*.bam`, and its spills are as large as its output. That would double the traffic of the commonest command. |
| A key in the spec | Few would know when to set it. |
| **Upload a file that has been growing for a quarter of its command's life, and check it by hash at the end** | Chosen. |

The rule needs no knowledge of the program. A merge's output qualifies almost at once. An aligner's spills do not, and neither does its final output, which
is written in the last tenth of its life. A sort that reads a file quickly can have its first two spills uploaded for nothing.

Nothing rests on the guess. Blocks that no operation names were already garbage, and a segment is used only if the finished file has the same 128-bit hash there.

**What it gained.** A command that wrote 640 MiB in 4.7 s was published 0.07 s after it ended, in one run on a busy machine.
In the night, [the wait after the merge](real-programs.md#a-second-try-on-a-busy-host) fell to 0.2 s or less.

**What it costs.** A followed file is read twice from the worker's disk or cache. A duplicate that loses has uploaded for nothing.

**An outage at first cost the whole attempt**, if it outlasted the client's patience while a segment was on its way. With all datanodes paused for 45 s in the middle of a command,
the command ran to its end and was then run again, where e9bd3a6 ran it once. Early segments are now *tentative*: one that could not be stored is uploaded at the end like one that has changed.

One run by hand killed two datanodes and a namenode while such a file grew, and the output was right. The fault check's outputs are too small to be followed.
