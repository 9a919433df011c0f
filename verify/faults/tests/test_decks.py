"""A seed that once failed is worth running again only while it deals the same faults."""

import unittest
import zlib

from rig.faults import CATALOGUE
from rig.interludes import INTERLUDES


class Decks(unittest.TestCase):
    def test_the_plain_decks_never_change(self) -> None:
        sums = [zlib.crc32(str([(it.kind, it.weight) for it in deck]).encode()) for deck in (CATALOGUE, INTERLUDES)]
        self.assertEqual(sums, [531824637, 685541965], "put a new fault behind a flag, as --harsh does")
