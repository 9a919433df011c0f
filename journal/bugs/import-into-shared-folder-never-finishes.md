# An import into another user's folder never finished

**Showed.** Every import into a lab's shared folder exited 1, and the folders that it had made kept mode 700.

**Cause.** Up to 256 folders were stamped in one step, which failed whole for the one that was another user's.

**Fix.** `import` and `export` try others' folders one at a time, and stamp their own whatever the answer. The folder that is copied into may keep its attributes, with a note. A refusal below it fails the command at the end.
Another user's file whose attributes differ is replaced, as one whose bytes differ is.

**Cost.** A request for each folder of another user's that changes. Such a user's file is copied even if only its time differs.

**Test.** `an_import_into_anothers_folder_stamps_all_that_it_may`.

**Found by.** An independent test of the operator's tools.
