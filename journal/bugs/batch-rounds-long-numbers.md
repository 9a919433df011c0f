# `batch` rounded an `id` or a label that was a long number

**Showed.** A reply did not carry its request's `id` if that was an integer of over 64 bits, such as a UUID, or a time in nanoseconds with a
point. Two such labels that differed only in their last digits were one transaction.

**Cause.** They were read as floating-point numbers.

**Fix.** Such a number is kept as the line spells it. One that is inside an array or an object is still rounded.

**Test.** `ids_and_labels_that_are_long_numbers_are_not_rounded` was seen to fail without the fix.

**Cost.** The labels `1.0` and `1.00` now differ.

**Attempt to break it.** An independent review tried `-0`, `1e400`, an escaped and a doubled field, an array, a cut line, and a long label on a broken line. No id was
rounded, and no label mistaken.

**Found by.** An independent review; see [commands-fixes](../reviews/commands-fixes.md).
