# `job run` joined a running job whose input had since been corrected

**Showed.** The command printed "published" and exited 0, with the output of the old input.

**Cause.** An unfinished job of the same spec was joined unchecked.

**Fix.** `run`, `submit` and `resume` match the input at the job's pin and now, and are refused if the two differ. A repeat of one request still
joins. What the tasks read beside their input is known only at the end, so a client that has joined asks about that after publication, and fails if it
has changed.

**Test.** `a_job_that_has_not_ended_is_joined_only_while_its_input_is_unchanged` and `joining_a_running_job_does_not_answer_with_an_old_reference`.
They failed without the fix, and the reproduction now exits 0.

**Cost.** Joining walks the input twice. It is refused if the user's budget of tasks has no room for that walk, and so is joining a job that has
rewritten its own input. The scheduler has a new request, `Check`.

**Attempt to break it.** An independent review read the fix and its test, and reran the reproduction, which exited 0. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
