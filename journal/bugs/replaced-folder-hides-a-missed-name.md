# A missed name was forgotten if others replaced the folder that the job had made for it

**Showed.** A task missed `c/b` and made `c`. Others removed `c` and made it again, with `b`. Resuming was allowed.

**Cause.** [Exploring](file-missed-beside-the-output-is-forgotten.md) passed over a folder that was gone when the job ended. For a failed job it also passed over one that others had made.

**Fix.** The first now counts as changed, and the second is explored.

**Test.** `a_job_is_not_resumed_if_others_have_replaced_a_folder_that_it_missed_and_then_made`.

**Cost.** None.

**Found by.** `sim --reads`, on seed 43.
