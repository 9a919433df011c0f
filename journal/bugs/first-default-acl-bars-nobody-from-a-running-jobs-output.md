# A first default ACL did not bar a running job's output

**Showed.** A folder with no default ACL got one that kept Bob out, while a job ran. He could read the output.

**Cause.** With no former default ACL, nobody counted as having lost a right.

**Fix.** The former one is then taken to be what the usual umask gives, 755.

**Cost.** The output's folder may have to be opened again by hand, as after any other such change.

**Test.** `a_first_default_acl_that_comes_while_a_job_runs_bars_its_output`, which failed before.

**Found by.** An independent test of rights.
