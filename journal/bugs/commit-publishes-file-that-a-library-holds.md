# A commit published a file that h5py had not finished

**Showed.** `h5py.File(spec.open(path, "w+b"), "w")`, left open at the end of `with spec.transaction`, gave a file that HDF5 could not read. A wrapper in
plain Python that is no subclass of `io`'s lost what it was holding back.

**Cause.** The scan for open writers sees only references that the garbage collector knows, and it knew writers by a few classes.

**Fix.** Any holder whose class has `write` and `close` counts as a writer. A commit also refuses to close a file that has more references than objects
and running functions account for, since C holds the rest. A writer other than pyarrow's that was dropped without being closed leaves no sign, as in
[pyarrow-publishes-half-a-file](pyarrow-publishes-half-a-file.md).

**Test.** `test_a_commit_refuses_a_file_that_only_c_holds` and `test_a_commit_refuses_a_file_beneath_anything_that_acts_as_one`, in
`integrations/python/tests/test_lent_files.py`, failed without the fix. The program with h5py was then refused, and one that closes its `File` still committed.

**Cost.** A commit scans the heap once more for each binary file that is left open. A reference that the interpreter holds in the middle of an
expression looks like one of C's, and the commit is then refused too.

**Attempt to break it.** An independent review left files open under pdb and IPython, and in tracebacks, lists, thread-locals and pools, and none was refused.
It found [two misses](commit-misses-writer-on-text-or-in-generator.md), now fixed, and [some needless refusals](commit-refuses-finished-file.md).

**Found by.** Not recorded. It was met while other bugs were being fixed.
