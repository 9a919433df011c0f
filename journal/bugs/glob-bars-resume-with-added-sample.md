# A missing sample cannot be added before `resume` if finished tasks globbed its folder

**Showed.** Each task read `run1/${sample}_R[12].fastq`. One sample was missing, and was added after the failure. `job resume` was refused, since the
finished tasks had listed `run1`. With `_R{1,2}`, which lists nothing, it goes ahead.

**Cause.** A shell expands a glob by reading the whole folder, and keeps the pattern to itself.

**Fix.** None is sound, so none was made. Take `cat run1/${sample}_R[12].fastq`, and the same command after `set -- run1/*_R[12].fastq; echo $#`.
Both list `run1`, and look up the same files. In both the failed task looks in vain for the same name. After the sample is added, the first's finished
tasks are still right, and the second's have printed a count that no fresh run would. Any rule that goes by what tasks asked must treat the two alike,
and that includes one which forgives the names that a failed task has missed. To let both through is [a wrong answer](resume-mixes-old-and-new.md).

The only other evidence is to run again each finished task whose listing has changed. That breaks the promises that only unfinished tasks run and that
none commits twice, and repeats what they did outside the filesystem. Nor would it save anything: every finished task has listed that folder, so it is
the work of `--again`, which the refusal names.

**Test.** `bugs/open/glob-bars-resume-with-added-sample` is the first command, and is expected to fail.
`a_sample_that_a_failed_task_missed_is_a_change_to_those_that_listed_its_folder` is the second, and requires the refusal.

**Cost.** None.

**Attempt to break it.** There is no fix to break. [An independent review](../reviews/staleness-fixes.md) 
agrees with the argument. So does a second look, after records came to hold every operation in order: the two commands still send the same operations, so no record can part them.

**Found by.** Not recorded. It was met while other bugs were being fixed.

## The fix

The refusal is right, and is now a limit. `job resume --accept PATH` goes on regardless, and the status records it. See [rows-that-tasks-read](../rows-that-tasks-read.md). The test is now in `jobs/resumed_data.rs`.
