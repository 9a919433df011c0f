# A dangling link deep in an output was published

**Showed.** A link whose published path had over 4,096 bytes led nowhere, and the job exited 0.

**Cause.** The search passed over a name, and all below it, if its published path was too long.

**Fix.** The search goes on there, and such a link must lead somewhere before publication. A name that is too deep even in the job's own folder, which takes a `mv`, is still passed over.

**Cost.** So deep a link is refused if it leads to a machine's file, or out of the output by `..`.

**Test.** `a_dangling_link_is_refused_even_if_its_published_path_would_be_too_long`, which fails with the earlier program.

**Found by.** An independent test of jobs.
