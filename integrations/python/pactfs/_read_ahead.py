"""Read-ahead for a file that has a snapshot of its own. It begins once the file has been read in order for a while."""

from __future__ import annotations

from . import _native

# Reading ahead fetches up to 16 MiB. A program that jumps about, as in a Parquet file or a BAM, must seldom pay for that.
IN_ORDER_BYTES_MIN = 4 << 20


class ReadAhead:
    def __init__(self, path: str) -> None:
        self._path = path
        self._stream: _native.Stream | None = None
        # The latest reads have covered this range, one after another.
        self._start = self._end = 0

    def read(self, files: _native.Files, offset: int, size: int) -> list[bytes | _native.Piece]:
        """Fewer than `size` bytes come only at the end of the file."""
        # A read that fails or is interrupted leaves no stream, since that may have lost its place.
        stream, self._stream = self._stream, None
        if offset != self._end:
            stream, self._start = None, offset
        pieces: list[bytes | _native.Piece]
        if offset - self._start < IN_ORDER_BYTES_MIN:
            pieces = [files.read(self._path, offset, size)]
        else:
            stream, pieces = stream or files.stream(self._path, offset), []
            while size and (piece := stream.read(size)):
                pieces.append(piece)
                size -= len(piece)
        self._end, self._stream = offset + sum(map(len, pieces)), stream
        return pieces
