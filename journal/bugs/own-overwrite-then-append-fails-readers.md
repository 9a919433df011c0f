# An append after its own mount's overwrite fails readers that have followed another client's append (open)

**Showed.** Seed 696033 of the mount's model died of `SIGBUS` in a run of CI, and then every time, with no fault too. A reader and an appender had followed another mount's append. A newer descriptor of their own mount overwrote the file's start, and after the next append the reader got `ESTALE`.
The model had not printed its seed, which we found from the first calls in its log. It now prints that first.

**Cause.** By reading, the newer descriptor has another version, so this is [the bug of another client's overwrite](append-after-overwrite-fails-readers.md) by another way.

**Fix.** None. The one that was tried for that bug gave a wrong answer, which is worse than this error.

**Test.** [`own-overwrite-then-append-fails-readers`](../../bugs/open/own-overwrite-then-append-fails-readers), which is expected to fail. The model passes over `ESTALE` in this case, by `has_missed_own`, and judges any other answer as before. An independent reading found that our first rule also excused a reader that had locked since, which is mended. It still overlaps the excuse for the other bug. CI still gives it a new seed each time.

**Found by** the mount's model.
