# A long listing showed a renamed file under neither name, or both

**Showed.** A listing of over 4,096 names that overlapped a rename showed what no commit had.

**Cause.** Each page was read at a snapshot of its own.

**Fix.** A folder of more than one page is read whole, in one transaction.

**Test.** `mount::open_files::a_listing_of_several_pages_shows_one_commit` failed on the program before the fix, and passes now. The reproduction
exits 0.

**Cost.** The first name of a large folder comes only when all have been read.

**Attempt to break it.** An independent review reran the reproduction and read the code, and found nothing. It tried no variants.

**Found by.** The independent reviews of `e9bd3a6`.
