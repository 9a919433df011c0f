# A job's output ignored its folder's number of copies

**Showed.** In a folder set to 4 copies, a job's parts had 3.

**Cause.** The output is made in the job's own folder, and then renamed.

**Fix.** The rehearsal of publication, at submission, finds the number that the output would have had in place, and the unpublished output
gets it. If it replaces one that has more, it takes that. A change to the folder after submission is not noticed,
unless the job [waits for others](queued-job-ignores-folders-group-and-copies.md).

**Test.** `an_output_wants_the_copies_of_the_folder_that_it_is_published_in` fails with the fix taken out. The reproduction now exits 0.

**Cost.** Further copies are made in the background.

**Attempt to break it.** An independent review reran the reproduction, and read the fix. It found nothing.

**Found by.** The independent reviews of `e9bd3a6`.
