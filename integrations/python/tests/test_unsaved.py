"""Outside a transaction, a file that is dropped unsaved fails the next change, or else the exit."""

import contextlib
import gc
import io
import subprocess
import sys
import zipfile

import fsspec
import pandas
import pyarrow
import pytest
from conftest import PATIENCE_S

from pactfs import errors

pytestmark = pytest.mark.filterwarnings("ignore:.*never closed")

ARCHIVE = "archive = fsspec.filesystem('zip', fo=url, mode='w'); archive.pipe('a', b'new'); archive.close()\n"
COMPRESSOR = "import gzip; file = gzip.open(spec.open(path, 'wb'), 'wb'); file.write(b'new'); file.close()\n"
# From then on, closing fsspec's zip filesystem closes its file.
ARCHIVE_IS_SAVED = int(fsspec.__version__.split(".")[0]) >= 2027
LOSING = {
    "compressor": COMPRESSOR,
    "text": "import bz2; file = bz2.open(spec.open(path, 'wb'), 'wt'); file.write('new'); file.close(); del file\n",
    "dropped": "spec.open(path, 'wb').write(b'new')\n",
    "json": "import json; json.dump('new', fs.open(path, 'w'))\n",
    "text of fsspec's": "print('new', file=spec.open(path, 'w'))\n",
    "unbuffered": "fs.open(path, 'wb', buffering=0).write(b'new')\n",
    "appended": "fs.open(path, 'a').write('new')\n",
    "updated": "fs.open(path, 'w+b').write(b'new')\n",
    "emptied": "fs.open(path, 'wb')\n",
}
REFUSED = {
    "compressor": "fsspec.open(url, 'wb', compression='gzip').open()",
    "text": "fsspec.open(url, 'w', compression='bz2').open()",
    "zip://": "fsspec.open(f'zip://a::{url}', 'wb', zip={'mode': 'w'})",
}
START = """
import atexit, gc, os, sys, fsspec, pactfs
fs, spec, path = pactfs.connect(), fsspec.filesystem("pactfs"), sys.argv[1]
url = f"pactfs://{path}"
"""


def run(script, path):
    command = [sys.executable, "-W", "ignore", "-c", START + script, path]
    return subprocess.run(command, capture_output=True, text=True, timeout=PATIENCE_S, check=False)


@pytest.mark.parametrize("way", REFUSED)
def test_a_file_that_fsspec_would_not_close_is_not_opened(client, home, way):
    ended = run(REFUSED[way] + "; os._exit(0)", f"{home}/f")
    assert ended.returncode == 1 and "would not be saved" in ended.stderr and client.listdir(home) == []


@pytest.mark.parametrize("way", LOSING)
def test_a_program_cannot_go_on_to_remove_the_source_of_a_lost_file(client, home, way):
    client.put(f"{home}/f", b"old")
    client.put(f"{home}/f.source", b"new")
    ended = run(LOSING[way] + "fs.remove(path + '.source')", f"{home}/f")
    assert ended.returncode == 1 and "FileLost: this call changed nothing" in ended.stderr
    assert f"{home}/f was left unfinished" in ended.stderr
    assert (client.read(f"{home}/f"), client.read(f"{home}/f.source")) == (b"old", b"new")


@pytest.mark.parametrize("script", [*LOSING.values(), "kept = spec.open(path, 'wb'); kept.write(b'new')"])
def test_nor_can_it_exit_as_a_success(client, home, script):
    ended = run(script, f"{home}/f")
    assert ended.returncode == 1 and f"pactfs: {home}/f was left unfinished" in ended.stderr
    assert client.listdir(home) == []


QUICK_EXITS = ["os._exit(0)", "os.execv('/bin/true', ['true'])", "os.execlpe('true', 'true', os.environ)"]


@pytest.mark.xfail(sys.version_info < (3, 12), reason="unclosed-file-is-lost-unheard-at-os-exit", strict=True)
@pytest.mark.parametrize("leave", QUICK_EXITS)
def test_nor_can_it_skip_its_exit_while_a_file_is_open(client, home, leave):
    ended = run(f"file = fs.open(path, 'w'); print('new', file=file, flush=True); {leave}", f"{home}/f")
    assert ended.returncode == 1 and f"pactfs: {home}/f was left unfinished" in ended.stderr


@pytest.mark.parametrize("leave", QUICK_EXITS)
def test_it_can_once_that_is_closed(client, home, leave):
    assert run(f"file = fs.open(path, 'w'); file.write('new'); file.close(); {leave}", f"{home}/f").returncode == 0
    assert client.read(f"{home}/f") == b"new"


def test_a_zip_filesystem_on_a_url_saves_its_archive_or_fails_the_program(client, home):
    ended = run(ARCHIVE, f"{home}/f")
    if ARCHIVE_IS_SAVED:
        assert ended.returncode == 0 and zipfile.ZipFile(io.BytesIO(client.read(f"{home}/f"))).read("a") == b"new"
    else:
        assert ended.returncode == 1 and "would not be saved" in ended.stderr and client.listdir(home) == []


@pytest.mark.parametrize(
    "script, status",
    [
        (COMPRESSOR + "sys.exit(3)", 3),
        (COMPRESSOR + "try: fs.put(path, b'')\nexcept pactfs.errors.FileLost: pass", 0),
        ("with spec.open(path, 'wb'): sys.exit(0)", 1),
        ("try:\n  with spec.open(path, 'wb'): 1 / 0\nexcept ZeroDivisionError: pass", 0),
        ("fs.open(path, 'wb').write(b'dropped by the program itself'); fs.put(path, b'')", 1),
        ("atexit.register(spec.open(path, 'wb').close)", 0),
        ("with spec.open(path, 'wb'):\n  if not os.fork(): sys.exit(0)\n  assert os.wait()[1] == 0", 0),
    ],
)
def test_only_a_success_that_would_hide_a_loss_gets_another_status(home, script, status):
    ended = run(script, f"{home}/f")
    assert ended.returncode == status, ended.stderr


def test_the_rest_of_such_an_exit_takes_place(home, tmp_path):
    ended = run(COMPRESSOR + f"log = open('{tmp_path}/log', 'w'); log.write('kept'); print('said')", f"{home}/f")
    assert (ended.returncode, ended.stdout, (tmp_path / "log").read_text()) == (1, "said\n", "kept")


@pytest.mark.parametrize("options", [{"mode": "w"}, {"mode": "wb"}, {"mode": "wb", "buffering": 0}])
def test_an_interrupt_just_as_a_block_ends_has_told_the_program(client, home, options):
    def interrupt(*_):
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt), client.open(f"{home}/f", **options):
        sys.settrace(interrupt)
    gc.collect()
    client.put(f"{home}/later", b"")
    assert client.listdir(home) == ["later"]


CHANGES = {
    "call": lambda client, _, path: client.mkdir(path),
    "file": lambda client, _, path: client.open(path, "w").close(),
    "url": lambda _, __, path: fsspec.filesystem("pactfs").touch(path),
    "commit": lambda _, txn, __: txn.commit(),
    "job": lambda client, _, path: client.jobs.submit(
        {"name": "next", "input": ["/"], "output": path, "map": {"command": "cat"}}
    ),
}


@pytest.mark.parametrize("way", CHANGES)
def test_any_change_reports_it_once_and_changes_nothing(client, home, way):
    txn = client.transaction()
    txn.put(f"{home}/done", b"")
    fsspec.filesystem("pactfs").open(f"{home}/f", "wb").write(b"half")
    with pytest.raises(errors.FileLost, match=f"{home}/f was left"), contextlib.suppress(OSError, ValueError):
        CHANGES[way](client, txn, f"{home}/done")
    client.put(f"{home}/later", b"")
    assert client.listdir(home) == ["later"]


@pytest.mark.filterwarnings("ignore::pytest.PytestUnraisableExceptionWarning")
@pytest.mark.parametrize("options", [{"compression": "unheard of"}, {"version": "0"}])
def test_a_library_that_raised_before_it_wrote_has_lost_nothing(client, home, options):
    frame = pandas.DataFrame({"depth": [30]})
    with pytest.raises((pyarrow.ArrowException, ValueError)):
        frame.to_parquet(f"pactfs://{home}/f", **options)
    gc.collect()
    frame.to_csv(f"pactfs://{home}/g")
    assert client.listdir(home) == ["g"]
