"""Judges a saved record. Each check yields `(promise, what is wrong)`; docs/internals/fault-check.md explains the promises."""
