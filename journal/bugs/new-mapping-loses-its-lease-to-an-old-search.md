# A new mapping lost its lease to a search that had begun before its file was opened

**Showed.** `mount::losses::a_mapping_keeps_the_lease_if_an_orphan_has_it_or_it_could_be_made_writable` failed once, at a load of 150. A program that opens and maps a file while another mount waits to write it got `SIGBUS`. 0.6.0 has it too.

**Cause.** Before a lease is given up, `/proc` is searched for mappings of the descriptors that are open. An open keeps the lease for 200 ms. If the search outlasted that, its answer was used though it knew nothing of the new descriptor.

**Fix.** The answer counts only if every descriptor that could be mapped is older than the search. Otherwise the search is made again (`may_give_up` in `leases.rs`).

**Cost.** A writer on another mount waits for one more search after each such open, and [could at first be starved](reopening-program-starves-a-writer.md).

**Test.** `mount::losses::a_mapping_keeps_the_lease_if_its_file_is_opened_during_a_search_for_mappings`, which slows the search with many other mappings.

**Found by.** A full run of the tests.
