# The indexes of a job's runs can fill a worker's memory

**Showed.** 4,000 maps each printed two bytes for 10,000 reduces, and their worker grew by 335 MiB. A job may have a million tasks.

**Cause.** A run's index takes 8 bytes for each reduce, or by reading up to about 250 KB for a sort. Its holder keeps it until the job ends, and only the run's content is charged to the worker's budget for runs.

**Fix.** None was tried, for want of time. Charging the index as the run is shelved would not do: the run would be saved instead, and its holder keeps the indexes of saved runs too. Those need a bounded cache, and cuts that are made a few runs at a time.

**Test.** `bugs/open/indexes-of-runs-fill-a-worker` exits 1.

**Cost.** None.

**Attempt to break it.** None yet.
