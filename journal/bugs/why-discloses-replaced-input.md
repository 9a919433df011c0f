# `why` disclosed a line of a private input

**Showed.** A job read a list of mode 600, which was then removed. Another user made a file at its path, and `why` showed her the task's line and command.
By the code, a reduce's command was also shown to whoever could list the input's folder.

**Cause.** Rights were checked on whatever the path names now.

**Fix.** A job's origins hold each input file's id and the pin's position. The caller must be able to read each of those files, and none may have been rewritten since.

**Test.** `a_readable_file_or_folder_at_an_inputs_path_discloses_nothing`.

**Found by.** [An independent tester](../reviews/batch-scripts.md) of batch scripts.
