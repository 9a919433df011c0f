# A quicker and steadier loop

**The problem.** CI took 20 to 25 minutes, and refused two of five landings for unsteady tests. It compiled the code five times in a row, ran some 70 test programs one after
another beside three other lanes with no bound on the load, drew new seeds in three places, and ended with 90 scripts that pass when the product is wrong.

## What changed

| change | why |
|---|---|
| One pool runs every Rust test and every suite, by weight and with the longest first | Most recorded failures needed heavy load to show. Nothing is retried |
| Each test has its own process, mount and network namespaces | Reused process ids and foreign mounts explain four recorded failures |
| The gate's seeds are fixed, proptest's too | An old bug could refuse an unrelated change. `scripts/explore` draws new ones, and runs `bugs/run` |
| The lint, the suites' installations and the wheel are built beside the tests, and the optimised program beside the pool | Cargo leaves most cores idle at the end of a build |

We wrote the pool, in 130 lines, and did not take `cargo-nextest`. Building that costs each fresh machine minutes, and it could not hold the suites of Python, Spark and Snakemake, which are the longest.

**From a fresh clone it now takes about 17 minutes, and the aim of 12 is missed.** Building the tests beside the lint took 311 s. The pool took 510 s, which is Spark's suite, while the optimised program was built beside it.
The two fault checks follow. Next are a lighter build, and Spark's tests one by one in the pool.

## Planted bugs

Lint failed unless 140 patches applied, and 93 commits had had to mend some.

| option | verdict |
|---|---|
| Switches compiled in under a feature | Not built. It puts 140 deliberately wrong branches into the code that holds people's only copy, and each must still be rewritten when its own lines change |
| **Fuzzy matching, by tokens** | `scripts/plant` needs only the code that a patch replaces. Layout, comments, neighbouring lines and the file may all change |

At `f73af8af` all 140 give the same code by `scripts/plant` as by `git apply`, spaces and comments aside.

**It saved less than we hoped.** After the first redesigns of 0.8.0, `git apply` refused 8 of the 140 and `scripts/plant` 7. The patches had only a line of context already, so what breaks them is nearly always a change
to the very line that they spoil, which a switch would not survive either. Those seven were written again, and have not been built or run since.

## What the pool found

In its first runs, on a machine at a load of 80, `a_user_who_fills_the_namenodes_does_not_stop_another` failed 6 times in 48. Its user began to write before the coordinator had measured the test's filler. The test now restarts the cluster after that.
The gap is real: for up to a second after something else has filled the namenodes' disks, one user can take the room that is kept for the others.

## Builds

`quick` is incremental, which takes about 4 GB more for each checkout. With seven checkouts on 32 cores, building and not testing was the limit: a build of the tests took 3 to 4 minutes and waited up to 8 for its turn.
An edit of `types` still rebuilds nearly everything, and `cargo -p` rebuilds dependencies with other features than `--workspace` does.
