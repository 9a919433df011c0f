# A rename within a folder is refused while its new quota is being counted (open)

**Showed.** A folder of 300,000 files was given a quota that it had already passed. During the count, ten of ten renames within it failed with "quota exceeded". After the count none did.

**Cause.** By reading, `count_departures` takes nothing off for a name that is not counted yet, but the name is added where it arrives. That passes for growth.

**Fix.** None has been tried.

**Test.** [A script](../../bugs/open/rename-refused-while-folder-is-counted).

**Found by.** An independent test of transactions.
