"""Run with `python3 -m unittest discover --start-directory faults`."""
