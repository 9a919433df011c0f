# When has a command ended?

`tee >(sort)` was published with none of its 300,000 lines, and `run --mount` committed 524,288 of a file's 641,187 bytes. Both exited 0. Bash
does not wait for `>(...)`. We took the shell's exit for the command's end, killed or cut off whatever was left, and committed the rest.

## Why our checks missed this kind

Every command in our tests was one that we wrote, and we wrote them to end when their shell did. One test even required the fault: its daemon kept
stdout open, and it asserted that the job was published. Tasks also ran as the worker's own user, under a worker started from a clean
environment. That hid the others found with it:

| what went wrong | cause | mend |
|---|---|---|
| `/dev/stdin` could not be opened under task accounts | Root owned the pipes. | They are given to the account. |
| A failed attempt's changes to a shipped file reached the next attempt, and `gunzip` refused the file | Attempts shared hard links. | Each gets a copy. |
| 15,000 nested folders killed a worker, and again at each restart | `remove_dir_all` recurses. | A walk that holds one folder open. |
| `run --retries` replaced a file with nothing | The first try had drained stdin. | See below. |
| Tasks inherited the worker's umask and ignored signals, and could reach its terminal | Nothing reset them. Found by looking for relatives. | A warden does, and starts a session of its own. |

The job tests now run tasks under accounts whenever they run as root. The tests of these mends were written first, and all failed.

## The rule

Waiting for stdout to close would have mended the first case but not the second, whose straggler writes to the mount. So a command that exits 0
ends when all its descendants have. A subreaper's list of its own children is exact, since a child stays on it until it is reaped. A walk of the
whole tree is not: a process can exit and hand its child to us between two reads. The decision therefore rests on our own children alone.

Daemons would never end, so they are killed, and the attempt fails if one could still have written output. Two details came from thinking
through that killing:

- Killing them one at a time lets `pactfs put -` see the end of its input when its source dies first, and store half a file. So all are stopped
  first, and then killed from the leaves up.
- Every daemon holds stdout for a moment after `setsid`. One that is still runnable gets a second to let go. Either verdict is safe, so no
  answer rests on that second.

## The same stdin for each retry

Reading all of stdin before the first try would hang on a pipe that stays open, and would steal the input of a `while read` loop around us.
So a pipe is only peeked at, with `tee(2)`, and what the command has really read is then consumed and recorded. That needs a pipe of one
page, so that "has room" means "has been read", and it costs several system calls for each 4 KiB: 7.8 CPU seconds for 500 MiB, on a busy machine.
A file is simply rewound.

## A panic in a courier's arguments

A worker parses its tasks' command lines, and release builds aborted on any panic. Parsing in a child would bring back the process that the courier
exists to save. Release builds now unwind, and a hook installed first in `main` aborts unless the panic is within `panics::contain`. So every
other panic does what it did. We know of no argument that panics today, so the test is of the mechanism.
