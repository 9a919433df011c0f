# Setting up replaced keys that cannot be made again

**Showed.** `init` and `cluster up` replaced another cluster's `client.toml` and `nodes/`. `user add --out` replaced `cluster.toml`, and
left a file's mode 644.

**Cause.** Only the presence of `cluster.toml`, or of an authority in the file, was checked, and files were rewritten in place.

**Fix.** Before it writes anything, `Blueprint::save` refuses files that hold another cluster's keys. `user add` replaces only an empty file
or a user's file of the same cluster, and `user pem` only the same text. All write a draft of mode 600 and rename it. `ClientConfig::save`
makes only new files.

**Test.** `no_command_replaces_other_keys` fails on the program from before the fix. The reproduction now exits 0.

**Cost.** After a crash in the middle of `init`, or for a user's file from an earlier cluster, the old files must be moved away by hand.

**Attempt to break it.** An independent review reran the reproduction, and gave `user add --out` a link, a folder, `/dev/stdout` and a
node's file behind a linked folder, and `init` a folder that had lost only its `cluster.toml`. All are refused.

**Found by.** The independent reviews of `e9bd3a6`.
