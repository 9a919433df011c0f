# `sendfile` and mappings never saw a file grow that had had no pages

**Showed.** A file was open on a mount, and another client appended to it. Two seconds later `sendfile` and `copy_file_range` at the old end gave nothing, and a mapping got `SIGBUS`.

**Cause.** A file was polled only once the kernel had asked for a page of it. Past the size that it knows, the kernel asks for none.

**Fix.** The mount asks for the sizes of the other open files too, 64 in one request every 20 ms, and raises the kernel's. One that is no longer where it was seen is sought once a second.

**Test.** `mount::growth::sendfile_sees_the_growth_of_a_file_that_has_had_no_pages`. The reproduction exits 0.

**Cost.** A mount on which any file is open sends the coordinator 50 more requests a second.

**Attempt to break it.** An independent tester saw `sendfile` follow growth within 40 ms with 100 files open, and copy no zeros in 202 tries while another mount appended and truncated. After the folder had moved it took up to 0.94 s, as the search once a second implies, where mount.md says about 20 ms. An independent tester, on cafac23, saw `sendfile` follow an append within 0.03 s, but take a second just after a `chmod` (chmod-hides-growth), or once another mount had removed the name by which a linked file was open (lost-name-slows-growth).

**Found by.** An independent tester of the clients.
