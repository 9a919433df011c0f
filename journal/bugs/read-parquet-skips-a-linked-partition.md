# `read_parquet` left out a partition that is a link

**Showed.** One partition of a dataset was moved, and a symbolic link left in its place. By URL, `pandas.read_parquet` gave the other rows, with no error. Through the mount it gave all.

**Cause.** pyarrow lists with `find`, which reports a link to a folder as a folder and does not enter it.

**Fix.** When pyarrow's handler calls `find`, it enters each link to a folder whose rows would not otherwise be read. To enter all, as on a disk, was tried, and failed `test_a_link_doubles_no_row`. Only the call stack shows that caller. To enter them for all would change `du`, and what programs pass to `rm`.

**Cost.** Two requests for each link. A link that leads above where an earlier one does is an error, and so is one into a folder that the user may not read.

**Test.** `test_a_dataset_includes_a_partition_that_is_a_link`.

**Found by.** An independent test of the clients and connectors.
