# `batch` ran the requests of a joined transaction in any order

**Showed.** Under `pactfs run`, a `clone` and then a `truncate` of its source both got `ok`, and two empty files were committed.

**Cause.** Only requests with a label had a lane. Those with none ran side by side, even when all belonged to the transaction of `pactfs run` or of a task.

**Fix.** The joined transaction has a lane too.

**Cost.** Such requests no longer overlap. A task that wants them to can start several `pactfs batch` processes.

**Test.** `the_requests_of_a_joined_transaction_run_in_order`.

**Found by.** An independent test of the clients.
