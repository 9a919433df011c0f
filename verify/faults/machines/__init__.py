"""The fault check for clients on many machines. README.md says how to run it."""
