# A commit publishes a file whose pyarrow writer was never closed (open)

**Showed.** `pyarrow.ipc.new_file(spec.open(path, "wb"), schema)`, left open at the end of `with spec.transaction`, gave a file with no footer.
`ParquetWriter`, and files that pyarrow opens itself, are refused as they should be.

**Cause.** Only C++ holds the file, so the scan for open writers finds none, and the commit closes it as it does any file left open.

**Fix.** None. `pyarrow.csv.write_csv(table, spec.open(path, "wb"))` makes the same calls on the file and is complete, so refusing all that pyarrow
has written would refuse that too. Only the file's reference count differs, and the references of running frames cannot be counted reliably. Close
every writer, best with `with`.

**Test.** `test_a_commit_refuses_a_file_whose_end_pyarrows_cpp_holds`, in `python/tests/test_whole_files.py`, is expected to fail.

**Cost.** None.

**Attempt to break it.** None yet.
