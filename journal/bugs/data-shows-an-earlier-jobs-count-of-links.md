# `data` showed an earlier job's count of links

**Showed.** A job published a file's only name as a spare one.

**Cause.** Jobs share a node for one file's bytes, mode and mtime, and it kept the attributes of the first to look.

**Fix.** They share it only if the count of links and the ctime agree too.

**Cost.** A file that gets or loses a name, or changes an attribute, is cached anew for later jobs.

**Test.** `jobs::data::data_shows_each_job_the_count_of_links_of_its_own_snapshot`, which failed before.

**Found by.** An independent test of the mount.
