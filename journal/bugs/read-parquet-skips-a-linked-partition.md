# `read_parquet` leaves out a partition that is a link

**Showed.** One partition of a dataset was moved, and a symbolic link left in its place. By URL, `pandas.read_parquet` gave the other rows, with no error. Through the mount it gave all.

**Cause.** pyarrow lists with `find`, which reports a link to a folder as a folder and does not enter it.

**Fix.** When pyarrow's handler calls `find`, it enters each link to a folder whose rows would not otherwise be read. To enter all, as on a disk, was tried, and failed `test_a_link_doubles_no_row`. Only the call stack shows that caller. To enter them for all would change `du`, and what programs pass to `rm`.

**Attempt to break it.** An independent test found that the fix doubled rows if the dataset's own path led through a link, since only its last name was resolved. It now takes real paths.

**Left open until 0.8.0.** A link through a folder that the user may not enter is left out in silence, since its description swallows the refusal. Of two links to one folder only the first by name is entered, which may not be the one with the partition's key. Neither has been tried.

**Cost.** Two requests for each link. A link that leads above where an earlier one does is an error.

**Test.** `test_a_dataset_includes_a_partition_that_is_a_link`, and `test_a_link_doubles_no_row_of_a_dataset_whose_path_leads_through_a_link`. `test_a_partition_that_is_linked_into_a_closed_folder_is_not_left_out` and the next.

**Found by.** An independent test of the clients and connectors.

**Ended in 0.8.0.** A link that leads through a closed folder now raises. Of two links to one folder the one with a key is entered, and two with keys are refused.
