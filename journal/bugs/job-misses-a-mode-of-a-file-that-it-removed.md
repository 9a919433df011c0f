# A job stayed up to date after another's `chmod` of a file that it then removed

**Showed.** A job's setup saw a file's mode, somebody changed that, and the reduce saw the new one and removed the file. The job was up to date.

**Cause.** Names and bytes were compared where a removed file is kept, but attributes only at the paths that are left.

**Fix.** What is kept, and the output that is about to be replaced, go through the same comparison, without their counts of links. An empty folder is not kept, so there only what tasks found is compared.

**Test.** `a_job_is_stale_if_others_changed_the_mode_of_what_it_then_removed_or_replaced`, and `no_write_of_the_jobs_own_hides_the_attributes_that_a_task_saw`.

**Found by.** The random chains of `reads/tests/attributes.rs`, which flagged six with `SEEDS=8000`. Two were this.

The other four are still flagged. In each, the other's change comes before the job that reads it begins, and nothing that any task read has changed since.
In three, an earlier job only wrote to a file, another changed it, and a later job read that. The manual allows it, as it allows editing an output between two jobs, and a rerun would overwrite that edit.
In the fourth, a rerun of the first job writes through a link that its first run made.
The model excuses both when they account for a whole line. Here one field of the line differs for that reason and another by the other's change. The model is left as it is.
