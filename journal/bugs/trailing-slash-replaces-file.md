# Two moves to `/done/` destroyed the first file

**Showed.** With no such folder, `mv /a /done/` made a file named `/done`, and the next `mv` replaced it. So did `put` and `cp`.

**Cause.** `FsPath` dropped the final slash.

**Fix.** `FsPath` remembers a final `/` or `/.`, and the namenode refuses such a path for anything but a folder, so every client is covered
at once. `stat` and the source of `cp` follow a link that is written so; `rm` and `mv` refuse it. Paths in a job's spec lose the slash as
before. So do fsspec's, which has its own rules for it.

**Test.** `a_path_with_a_final_slash_is_never_a_file` fails on the program from before the fix. The reproduction now exits 0.
`integrations/python/tests/test_refusals.py` has the same for Python, and fails with the fix taken out.

**Cost.** Protocol: a path on the wire may end in a slash, which now has a meaning.

**Attempt to break it.** An independent review reran the reproduction, and tried a final `/`, `//` and `/.` on files, folders and links with
most file commands, in a task, in a job's spec and through a mount. No file was replaced. It found
[rm-takes-a-final-dot](rm-takes-a-final-dot.md).

**Found by.** The independent reviews of `e9bd3a6`.
