"""Judges a saved record. Each check yields `(promise, what is wrong)`; docs/promises.md explains the promises."""
