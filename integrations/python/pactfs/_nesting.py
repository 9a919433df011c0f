"""Transactions do not nest, and the refusal of an inner one leaves the outer block as it was."""

from __future__ import annotations

from typing import Any

from fsspec.transaction import Transaction

from . import errors


class Unnested(Transaction):
    """A helper may end its transaction in a `finally`, though its start was refused. That must not end the block's."""

    _is_in_block = False
    _refused_starts = 0

    def __exit__(self, *failure: object) -> None:
        self._is_in_block = False
        super().__exit__(*failure)

    def check_may_start_another(self) -> None:
        if self._is_in_block:
            self._refused_starts += 1
            raise refusal()

    def check_may_end(self) -> None:
        if self._is_in_block and self._refused_starts:
            self._refused_starts -= 1
            raise errors._of("invalid", "transactions do not nest; the open one ends with its `with` block")


class WrappersTransaction(Unnested):
    """fsspec's own clears the wrapper's flag as an inner block ends, and that flag is how we know to refuse changes."""

    def __init__(self, fs: Any, **options: Any) -> None:
        # `start_transaction` makes a new one, in place of any that is open.
        if isinstance(fs._transaction, Unnested):
            fs._transaction.check_may_start_another()
        super().__init__(fs, **options)

    def __enter__(self) -> WrappersTransaction:
        if self._is_in_block:
            raise refusal()
        self.start()
        self._is_in_block = True
        return self

    def complete(self, commit: bool = True) -> None:
        self.check_may_end()
        super().complete(commit)


def refusal() -> BaseException:
    return errors._of("invalid", "transactions do not nest")
