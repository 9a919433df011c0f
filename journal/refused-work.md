# The work between 0.8.0 and 0.9.0

Release 0.8.0 is `92052652`. The work that followed it failed CI, on one test, and was taken up whole in `81db38b7` to `dac28308`. Its pages here speak of it as part of 0.8.0.

We looked for features to take out, by the changes to the references of commands, settings and Python's interface, and found none. It adds fixes, tests, two speed-ups and checks under faults.
It stores nothing new. But a fetch may now name files below its folder, which 0.8.0 refuses, so 0.9.0 speaks only format 9.

## The test that failed

`a_run_that_is_far_larger_than_its_workers_memory_stays_on_that_worker` needs a disk with a tenth or 16 GiB free, since a worker keeps no runs on a fuller one. It now mounts a disk of its own, as the test of rotten runs did already, and asserts the same.

## The limit that had been raised

`what_a_users_tasks_print_cannot_use_up_the_reserve` fills the namenodes' disks, so it is a fault test. Its limit had gone from 100 s to 900, which would have let a long stall pass.
The whole job's time says more about the machine's load than about the reserve. So the test now fails if no attempt begins for 60 s, and checks that all 7,200 were made. Under the old limit a stall of about 86 s could pass.
