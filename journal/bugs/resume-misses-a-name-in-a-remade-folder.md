# Resuming misses a new name in a folder that the job has made again (open)

**Showed.** A map listed `/inbox`, and cleared it by `rm -r` and `mkdir`. Somebody added a sample, and `job resume` published without it.

**Cause.** Resuming counts the names in a folder of the job's only if a task had found that folder missing.

**Why it is open.** Setting `was_missed` too where the folder takes the place of a listed one mended this case. But `nor_what_they_did_to_it_in_its_new_place_or_in_the_folder_that_took_its_place` then failed, so it was undone.

**Test.** `bugs/open/resume-misses-a-name-in-a-remade-folder`.

**Found by.** An independent test of jobs and batch scripts.
