# Dependencies used up a user's limit of scripts

**Showed.** An array of 100,000 tasks with 600 dependencies was refused, and so was the 2,820th of a chain of singletons.

**Cause.** Each task was weighed for the list that all share. A singleton depended on every earlier namesake, so a chain cost the square of its length.

**Fix.** The list is weighed once, and is left out of the tasks' history. A singleton waits only as far back as the last singleton. If that is cancelled, it takes over what that one waited for.

**Cost.** A chain is linear only once format 9 is in force, since an earlier release would not hand over. An archived task of an array shows no dependencies.

**Test.** `a_long_chain_of_singletons_and_an_array_with_many_dependencies_are_within_a_users_limit`, which failed with the old rule for singletons. `a_singleton_runs_exactly_when_all_its_earlier_namesakes_have_ended_whichever_are_cancelled` compares the new one with a list.

**Found by.** An independent test of batch scripts.
