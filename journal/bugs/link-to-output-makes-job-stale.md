# A job was stale at once for its own link to its output

**Showed.** A task listed a folder, and put a link there to the job's output. The job was stale as soon as it had published.

**Cause.** Since [a fix](new-parent-of-output-hides-new-files.md), what such a link leads to is watched. The output was left out of that only by its own path.

**Fix.** The link is resolved first.

**Test.** `a_job_is_not_stale_for_its_own_link_to_its_output_in_a_folder_that_it_listed` failed without the fix. The reproduction now exits 0.

**Cost.** A few questions for each such link, as the job ends.

**Attempt to break it.** An independent tester tried six links: relative, absolute, through `..`, through a second link, to a file in the output and to its parent. The job was up to date each time. It did not try whether such a link now hides another's change.

**Found by.** An independent tester of the fix before it.
