# An independent review of the fixes to commands, transactions and snapshots

It also covers the six fixes that were [carried over](../unreleased-work.md). Each bug's page says what was tried against it.

## What was tried

All 22 reproductions of the bugs that were said to be fixed exit 0. Over a hundred further command lines ran on real clusters: final slashes and dots, links that dangle, loop or lead into
the source, closed, full and wrong-way streams, descriptors by name, the same under `run` and in a task, and commands that were stopped now and then while the cluster was down.

## What was found

| bug | |
|---|---|
| [`put /dev/stdin` with stdin closed emptied the file](../bugs/closed-stream-reopened-by-name.md) | fixed |
| [`get` to an open descriptor appended](../bugs/get-appends-to-open-file.md), which a fix had caused | fixed |
| [A short timeout was outstayed by minutes](../bugs/paused-command-outstays-timeout.md), which a fix had caused | fixed |
| [`rm -r /d/.` removed the folder](../bugs/rm-takes-a-final-dot.md) | fixed |
| [An answer that went nowhere exited 0](../bugs/unprinted-answer-exits-0.md) | fixed |
| [Four more commands exited 1 after their change](../bugs/unreported-change-exits-1.md) | fixed |
| [`ls` denied a dangling link](../bugs/ls-denies-dangling-link.md) | fixed |
| [A snapshot keeps a count of links that is too high](../bugs/link-count-counts-removed-tree.md) | fixed later |
| A file of over 200,000 pieces cannot be truncated | [fixed later](../bugs/scattered-file-cannot-be-truncated.md) |

These differ from coreutils, and were left. `mv` is rename(2), as promised, so it moves a link onto its own target. `put` and `mkdir -p` make what a dangling link leads to, and `du` and `get` follow a link
that they are given. `cp` replaces a link at its target, and accepts a file as its own target.

## Changes to existing tests

| test | verdict |
|---|---|
| The namespace's model | As strict. It has the two new rules of `cp`, written on its own tree, and lost no comparison. |
| The simulator's recorder | As strict. It holds the same handle as before, by another expression. |
| `a_block_is_said_to_be_queued_for_just_as_long_as_it_awaits_the_disk` | Stricter: it demands at once what it waited for. |
| The replicas' harness | As strict. Two statements changed places, and no assertion changed. |
| `only_the_unfinished_tasks_run_again_and_the_jobs_that_waited_follow` | Stricter: it only gained checks. |
| The scripted datanodes | As strict. They gained a mood, which only the new test uses. |
| `bench pipelines` | As strict: the index is still made, and its check is unchanged. The merge step now reads its output once more, so earlier times are not comparable. |

## What was not tried

The starved crowd, trees near the limit of one request, a pipeline of over 1,000 processes, and the cost in speed of versioned times.

## The new tests

Those of files, joining, keys and snapshots passed twice on two cores of a very busy machine, and those of the client, the link, the datanode and the namespace three times. None waits for a
fixed time. The three in `python/tests/test_refusals.py` fail with their fixes taken out, and pass with them. Closing idle connections now has a test.
