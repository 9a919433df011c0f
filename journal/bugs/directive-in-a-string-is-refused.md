# `sbatch` refused a script that held another script's `#PACTFS` line

**Showed.** A script was refused if it had an atomic one in a quoted string, or in a here-document that ends with `!`. And after `$((1<<n))` or `<<END-OF-TEXT`, a late `#PACTFS --atomic` was still ignored, as in 0.8.0.

**Cause.** Only here-documents were spared, and one whose closing line was misread hid all the rest.

**Fix.** The comments after an inner `#!/` are spared too. A here-document counts only if its closing line exists.

**Cost.** None.

**Test.** `a_directive_in_another_scripts_text_is_taken_and_one_behind_a_shift_is_refused`, which failed before.

**Found by.** [An independent test of the fixes](../reviews/steps-fixes-0.9.0.md).
