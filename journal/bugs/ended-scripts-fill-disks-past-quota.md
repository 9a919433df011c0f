# Ended scripts filled the disks past a quota

**Showed.** A user with a quota of 1 MiB kept 118 MiB of ended scripts' texts on the datanodes, by holding a few tiny scripts.

**Cause.** Texts are appended to shared files, and each stayed whole while any of its scripts waited.

**Fix.** A checkpoint moves the live texts out of each file that is mostly dead, and that file is removed. So old files hold about twice what the limit on queued scripts counts, at most.

**Cost.** A checkpoint reads and writes up to 128 MiB more.

**Test.** `a_waiting_script_does_not_keep_the_texts_of_ended_ones`.

**Found by.** An independent test of batch scripts.
