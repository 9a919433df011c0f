# Appends that do not conflict on a mount

**This was removed in 0.9.0**, and [appends conflict again](one-node-for-a-mount.md#appends-in-a-transaction). The rest of this page is as it was written. The code is in `dac28308`.

With `mount = true`, `echo done >> log` made a job run one task at a time: 48 tasks of a second took 52 s on 48 slots, in 142 attempts. The kernel takes a file's size with each lookup, so each task had read it. Now they take 1.5 s, in 51.

The difficulty is that a lookup does not say what it is for. `test -s log` and `>> log` begin with the same request, and the kernel may answer the first from that alone.

| option | why not, or what it costs |
|---|---|
| Count no lookup's size, and have the kernel ask again for each `stat` | Any path by which the kernel shows a size unasked would be a wrong answer. |
| Ignore the size of any file that the transaction has only appended to | `test -s log \|\| echo header >> log` would write two headers. |
| **Count it, and withdraw it if the same thread's next step opens that file only to append** | Chosen. Whatever goes wrong leaves a read, and so costs only a conflict. |

The coordinator keeps each thread's last *glimpse* beside the read set. A size that anything else has read stays. Any later `stat`, `fstat` or seek to the end reads it again.

**Our first version still conflicted for `echo`.** The C library calls `fstat` on stdout to choose a buffer, and the mount cannot see which field it uses. We first excused every `fstat` of the caller's own stdout or stderr. [A review](reviews/mount-0.8.0.md) showed that `test -s /dev/stdout || echo header` then wrote a header after another's line.
Now the mount reads the call's return address, and excuses only one that lies in glibc's `_IO_file_doallocate`. Excusing all of glibc would not do, since `fseek` takes the end from an `fstat`.
[The position after an append](bugs/transaction-commits-an-appends-wrong-position.md), which the kernel gives unasked, could not be validated. So now only a shell's `>>` is blind, and it has no position.

## What is left

- A program that opens its own log conflicts. The mount cannot know whether it uses its position.
- `python3 work.py`, with the outputs beside the script, still runs one task at a time: 55 s. Python has listed that folder, so the conflict is real. `job status` names the path, and says to use `data`.
- [Tasks' first appends to a missing file](bugs/tasks-first-appends-conflict.md) still conflict.
