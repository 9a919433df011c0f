# A job that had given a new folder mode 600 could not be resumed

**Showed.** `setup` missed a folder, made it, and set its mode to 600. A map failed, and `job resume` said that the folder had changed. Modes 0 and 300 did no harm.

**Cause.** It came with [counting what lies in such folders](file-missed-beside-the-output-is-forgotten.md). The record asked for a listing with sizes, and kept the refusal. The comparison asked only for names, and got them.

**Fix.** After a refusal the record asks what the comparison will.

**Test.** `a_job_that_has_closed_a_folder_of_its_own_is_resumed_and_is_then_up_to_date`.

**Cost.** None.

**Found by.** [A review](../reviews/fixes-for-0.5.0.md).
