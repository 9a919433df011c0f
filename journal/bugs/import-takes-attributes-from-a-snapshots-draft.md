# An import takes attributes from a draft of `cp --at -r` (open)

**Showed.** A `cp --at -r` stopped. An `import` to the same name then gave a tree with some of the snapshot's coding. Extended attributes stay in the same way.

**Cause.** Both use one draft, and an import does not compare those attributes.

**Tried, and undone.** Drafts of `cp --at` got a name of their own kind, and an import removed such a draft in one step. The user's own read-only folders refused that, and with it every import to the name.
A large draft also held its quota for a while after it had gone. A fix must open the folders first.

**Found by.** An independent test of the operator's tools. Release 0.5.0 has it too.
