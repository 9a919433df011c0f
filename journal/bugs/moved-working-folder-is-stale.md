# A path that started in a folder which another mount had moved gave `ESTALE`

**Showed.** `stat` relative to a descriptor of such a folder failed, and so did any relative path in such a working folder. It gave `ENOENT` before
[folder-swap-gives-enoent](folder-swap-gives-enoent.md) was fixed, which was a wrong answer.

**Cause.** The cluster found folders only by path, and the mount knew only the path by which it last saw this one.

**Fix.** A new operation, `Find`, climbs from a folder's number to the root and gives its path. It needs the right to search each folder on the way,
and to list each in which the name is not one of the old path's. Every failure reads the same, so a guessed number tells nothing. The mount asks when a
lookup is stale on the kernel's second try, and when a listing, `stat` or `chmod` of the folder itself is.

**Test.** `mount::moved_folders::every_kind_of_call_follows_a_working_folder` failed on the program before the fix, and passes now. The namespace's
`finding` tests and `a_folder_is_not_followed_to_where_its_user_may_not_go` check the rights. The reproduction exits 0.

**Cost.** One more operation and answer in the protocol. Finding a new name takes the coordinator as long as listing its folder, and in a transaction counts
as that listing. The kernel resolves `..` and `getcwd` itself, by the old place, until the folder is reached by its new path.

**Attempt to break it.** An independent review reran the reproduction, and ran [random calls](../reviews/mount-fixes.md) relative to folders that kept moving. It found
[lookups answered from an old snapshot](lookup-answered-from-earlier-call.md). It only read `Find` for what a guessed number gives, and found no path that `stat` and listings would not.
The `data` folder, which all users can enter, never sends it. A long search goes to a thread of its own under its user's limit on long requests, but one request can ask for thousands.

**Found by.** An independent review; see [mount-fixes](../reviews/mount-fixes.md).
