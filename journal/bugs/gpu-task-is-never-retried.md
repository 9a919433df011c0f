# A task with a GPU was never run again after one failed attempt

**Showed.** Its job never ended, if the cluster also had a worker with no GPU.

**Cause.** A retry waits for the least objectionable worker that could run it. That test left out counted resources, so it waited for a worker with no GPU.

**Fix.** `EnrolledWorker::fits` judges cores, memory, counted resources and drains. Retries, allowances, reservations, duplicates, scripts and the reason for a wait all ask it.

**Test.** `a_task_is_retried_where_it_failed_if_no_other_worker_has_its_resources`.

**Cost.** None.

**Found by.** An independent test of jobs.
