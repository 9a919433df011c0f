# `import run42 /lab/` opened the lab's folder

**Showed.** It spilled the run into `/lab`, gave that mode 755, and exited 0.

**Cause.** The top was stamped like any folder of the copy.

**Fix.** An import that would open a top with names or an ACL of its own is refused before any change, and says what to type.

**Cost.** A true update is refused too, if its original's top has both lost a name and been opened. A `chmod` gets past that.

**Test.** `a_folder_that_has_things_of_its_own_is_not_opened_by_a_copy_into_it`, which failed before.

**Found by.** An independent test of rights.
