# An empty folder in S3 was refused as occupied

**Showed.** `backup create` said that a prefix which a console had made holds something.

**Cause.** The folder's marker, `PREFIX/`, was taken for an object in it.

**Fix.** Listings leave it out.

**Cost.** None.

**Test.** `the_marker_of_a_folder_is_not_in_it`.

**Found by.** An independent test of the operator's tools.
