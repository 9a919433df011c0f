# Following our own instructions

We followed the README, the examples, the Python page, the deployment guide and the runbooks from a fresh clone (944d8a0 and the
commits just after), on Debian 12. The machine was busy throughout, at a load of 50 to 160 on 32 cores.

## What was tried

| | as | result |
|---|---|---|
| `scripts/demo`, with nothing built | root | right; 3 min 17 s, with 8 compilers at a time |
| the README's commands, the four example jobs, both mounts, and the Python page's examples | an ordinary user | right |
| the program's 142 tests, Python's 218 with the browser's, and a short fault check | an ordinary user | passed; one that needs root says that it is skipped |
| a Snakemake workflow of bwa, samtools and bcftools | an ordinary user | the same calls on a local disk and under both mounts; again at 87fecd9 |
| `pip install` from a git address, and completions in bash, zsh and fish | root | right; zsh's were only loaded |
| the deployment guide, on a network namespace and a host name for each of 11 machines, with the units' own commands | unprivileged servers, and task accounts | a small night was right, and so was the bwa example |
| runbooks there: one namenode's disk lost, then two; `declare-lost`; adding a namenode, a scheduler and datanodes; removing a namenode; draining, emptying and forgetting datanodes | | each ended as it says |

## Stumbles, all mended

- When rustup could not be downloaded, the set-up ended with curl's error and no next step.
- With no coordinator, `status` said "0 live" datanodes and "0 under-replicated" blocks. It knew neither, and now says so.
- Its advice named `pactfs cluster start nn3`, which lacks `--dir`, and is no use on many machines.
- `dashboard` printed a link to a stopped cluster without a word.
- Debian's Python refuses `pip install` outside a virtual environment.
- `faults/run` looked for the program in `target/` whatever `CARGO_TARGET_DIR` said (found by reading).
- The guide did not say where the program comes from, or that the top folder starts open to all. There was no runbook for schedulers,
  workers, users' files after a change of roster, or a new version.

## The suite on two cores

`taskset -c 30,31 scripts/test` passed at its one try, in 23 min 37 s, on cores that other work was also using. The test programs and the
Python package had been built; the release program had not, and took 11 min 14 s of that. The program's 142 tests took 464 s.

## Not tried

- **Installing Rust, and `sudo`.** The machine cannot reach rustup's site, and has no `sudo`. Both paths ran only against stand-in programs,
  so the ordinary user ran programs that root had built, and neither of the README's two commands from start to end.
- **systemd**, which was not running. Nor was the runbook for a full disk, or a change of version.
