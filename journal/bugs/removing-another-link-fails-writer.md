# A writer lost its writes when another client removed a different link of its file

**Showed.** One mount appended to a file while another kept linking and removing a second name, which somebody on the first had looked at. Within a few writes `fsync` failed with `ESTALE`.

**Cause.** The mount chose the name that it had seen last in one request, and committed by it in the next.

**Fix.** It prefers the name by which the file was opened. If the one that it chose has gone, it [tries again](writer-does-not-follow-moved-folder.md) by another.

**Test.** `mount::open_files::a_writer_is_not_hindered_by_a_link_that_another_keeps_making_and_removing`. The reproduction exits 0.

**Cost.** None.

**Attempt to break it.** An independent tester reran the reproduction, which exits 0, and ran random loads on two mounts that include making and removing links of open files. Those found nothing. A removed link does still fail a writer whose folder moves ([linked-writer-loses-moved-folder](linked-writer-loses-moved-folder.md)).

**Found by.** An independent tester of the clients.
