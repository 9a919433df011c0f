"""Tests of scripts/plant."""

import subprocess
import tempfile
import unittest
from pathlib import Path

PATCH = """A batch is decided too early.

--- a/src/lib.rs
+++ b/src/lib.rs
@@ -1,3 +1,3 @@
 fn decide(&mut self) {
-    let through = lowest(votes, members);
+    let through = highest(votes, members);
     self.announce(through);
"""


def plant(files):
    """The files afterwards, without their spaces, or None if the bug was refused."""
    with tempfile.TemporaryDirectory() as scratch:
        Path(scratch, "src").mkdir()
        Path(scratch, "bug.patch").write_text(PATCH)
        for name, source in files.items():
            Path(scratch, "src", name).write_text(source)
        done = subprocess.run([Path(__file__).resolve().with_name("plant"), "bug.patch"], cwd=scratch, capture_output=True)
        assert b"Traceback" not in done.stderr, done.stderr
        return None if done.returncode else ["".join(Path(scratch, "src", name).read_text().split()) for name in files]


class Planting(unittest.TestCase):
    def test_layout_comments_neighbours_and_file_may_change(self):
        moved = "fn settle() {\n let through = lowest(\n votes, // Of all.\n members,\n );\n log(through);\n}"
        self.assertEqual(plant({"lib.rs": "", "votes.rs": moved}), ["", "fnsettle(){letthrough=highest(votes,members);log(through);}"])

    def test_neighbours_tell_like_places_apart(self):
        line = "let through = lowest(votes, members);"
        wanted = "fna(){letthrough=lowest(votes,members);}fnb(){letthrough=highest(votes,members);self.announce(through);}"
        self.assertEqual(plant({"lib.rs": f"fn a() {{ {line} }} fn b() {{ {line} self.announce(through); }}"}), [wanted])
        self.assertIsNone(plant({"lib.rs": f"fn a() {{ {line} }} fn b() {{ {line} }}"}))

    def test_a_bug_whose_own_code_has_changed_is_refused(self):
        self.assertIsNone(plant({"lib.rs": "fn decide(&mut self) {\n let through = lowest(ballots);\n self.announce(through);\n}"}))


unittest.main()
