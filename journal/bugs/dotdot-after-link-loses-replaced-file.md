# Replacing an output destroys a file that the new one reaches by `..` after a link

**Showed.** A task made `previous -> ../bam` and `s1.bam -> previous/../bam/s1.bam`. Publication removed the only copy, and the job exited 0.

**Cause.** [The check](relative-link-through-link-loses-replaced-file.md) takes each `..` to undo the name before it, even a link's.

**Fix.** None has been tried. It could follow the target name by name.

**Test.** `bugs/open/dotdot-after-link-loses-replaced-file` exits 1.

**Cost.** None.

**Attempt to break it.** There is no fix to break.

**Found by.** An independent tester of the fix before it.

## The fix

The check predicted where links lead by arithmetic on their text, and each of three earlier fixes had added a case. Two changes replace that.

- **The resolver says where a walk stopped** (`Op::DeadEnd`). A link that dangles in the rehearsal is refused if something is at that path now. `spelt_out` and `is_meant_through_new_links` are gone.
  Refusing for every path that the walk *visited* was considered, and would refuse any job that is run twice with a dangling link behind a sound one.
- **The old output is kept for a day**, by the same `KeepRemoved` that tasks use, so a mistake of any kind can be undone. Its folder's name holds its expiry. A record with the job would have been lost to `--again`, which is just when outputs are replaced.

The tests are the last two in `jobs/lasting.rs`.
