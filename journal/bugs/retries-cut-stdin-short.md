# `run --retries` gave a command only the start of its stdin

**Showed.** A command that enlarged its stdin pipe got 8 KiB of 6.9 MB, and what it wrote was committed.

**Cause.** The player kept the pipe at one page, and took room in it to mean that the page had been read or the pipe closed.

**Fix.** It now goes on only when the pipe is empty, and stops only when the pipe has no reader. If there is room beside unread bytes, it
makes the pipe one page again.

**Test.** `a_command_that_enlarges_its_pipe_still_gets_all_of_stdin` fails on the program from before the fix. The reproduction now exits 0.

**Cost.** Two more system calls for each page. The command does not keep its larger pipe.

**Attempt to break it.** An independent review reran the reproduction, and had a command resize its pipe at random before each read of a
random length. It got all of 1.3 MB.

**Found by.** The independent reviews of `e9bd3a6`.
