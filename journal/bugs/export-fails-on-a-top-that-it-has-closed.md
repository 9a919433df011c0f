# An export failed on a top that it had closed itself

**Showed.** Without root's rights, an export of a folder of mode 111 or 311 exited 3 and left its token. Release 0.6.0 did that only for a mode with no right to enter, such as 600.

**Cause.** [The fence](export-to-a-closed-top-is-not-fenced.md) opened the folder for reading in order to remove its token, after the folder had been given its original's mode.

**Fix.** It reaches the folder by `O_PATH`, and opens its mode before it looks for the token.

**Test.** `an_export_may_close_its_top_to_itself`.

**Found by.** A reading of the fixes for 0.7.0.
