"""A gate at which the workloads wait between pieces of work, so that the cluster can be left idle."""

import contextlib
import threading


class Lull:
    def __init__(self):
        self._changed = threading.Condition()
        self._is_on = False
        self._working = 0

    @contextlib.contextmanager
    def piece_of_work(self, awaited):
        """A lull does not wait for work that is not `awaited`, which is work that mostly sleeps."""
        with self._changed:
            self._changed.wait_for(lambda: not self._is_on)
            self._working += awaited
        try:
            yield
        finally:
            with self._changed:
                self._working -= awaited
                self._changed.notify_all()

    def begin(self, seconds):
        """Returns whether the work in progress ended within `seconds`."""
        with self._changed:
            self._is_on = True
            return self._changed.wait_for(lambda: not self._working, seconds)

    def end(self):
        with self._changed:
            self._is_on = False
            self._changed.notify_all()
