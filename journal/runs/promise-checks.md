# Checks of every promise

These are the runs behind [the list of promises](../../docs/promise-list.md), the failing ones too. They were made independently of the program's code.
