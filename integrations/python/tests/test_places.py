"""`copy`, `mv`, `get` and `put` send each file to the place that was meant, and `rm` heeds a final slash."""

from pathlib import Path

import fsspec
import pytest

from pactfs import errors

NAMES = ["f", "run/f", "run/step/f", "run[1]/f", "done/f"]


@pytest.fixture
def spec(cluster):
    return fsspec.filesystem("pactfs")


@pytest.fixture
def tree(spec, home, tmp_path):
    """The same files here and there. Each holds its first name."""
    for name in NAMES:
        spec.pipe(f"{home}/{name}", name.encode())
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(name)


def found(fs, folder):
    return {path.removeprefix(f"{folder}/"): fs.cat_file(path).decode() for path in fs.find(folder)}


@pytest.mark.parametrize("call", ["copy", "mv", "get", "put"])
@pytest.mark.parametrize(
    "source, arrive",
    [
        (lambda root: Path(root, "run"), ["run/f", "run/step/f"]),
        (lambda root: f"{root}/run[1]", ["run[1]/f"]),
        (lambda root: f"{root}/ru*", ["run/f", "run/step/f", "run[1]/f"]),
        (lambda root: [f"{root}/run", f"{root}/run[1]"], ["run/f", "run/step/f", "run[1]/f"]),
    ],
    ids=["pathlib", "brackets", "pattern", "list"],
)
def test_a_folder_arrives_whole_and_under_its_name(spec, home, tmp_path, tree, call, source, arrive):
    target = (fsspec.filesystem("file"), f"{tmp_path}/done") if call == "get" else (spec, f"{home}/done")
    getattr(spec, call)(source(tmp_path if call == "put" else home), target[1], recursive=True)
    assert found(*target) == {"f": "done/f"} | {name: name for name in arrive}


@pytest.mark.parametrize(
    "call",
    [
        lambda spec, home, _: spec.mv(f"{home}/f/", f"{home}/new/"),
        lambda spec, home, _: spec.mv([f"{home}/f"], [f"{home}/new/"]),
        lambda spec, home, _: spec.cp_file(f"{home}/f", f"{home}/new/"),
        lambda spec, home, local: spec.put_file(f"{local}/f", f"{home}/new/"),
        lambda spec, home, _: spec.mv(f"{home}/ru?", f"{home}/done/", recursive=True),
        lambda spec, home, local: spec.put(f"{local}/ru?", f"{home}/done/", recursive=True),
        lambda spec, home, _: spec.rm(f"{home}/f/"),
        lambda spec, home, _: spec.rm(f"{home}/f/", recursive=True),
        lambda spec, home, _: spec.copy([f"{home}/f", f"{home}/run/f"], f"{home}/new/"),
        lambda spec, home, local: spec.put([f"{local}/f", f"{local}/run/f"], f"{home}/new/"),
    ],
)
def test_what_would_lose_a_file_unasked_is_refused(spec, home, tmp_path, tree, call):
    with pytest.raises((errors.NotADirectory, errors.Invalid)):
        call(spec, home, tmp_path)
    assert found(spec, home) == {name: name for name in NAMES}


def test_moves_into_a_folder_that_is_missing_replace_nothing(spec, home):
    for name in "a", "b":
        spec.pipe(f"{home}/{name}", name.encode())
        spec.mv(f"{home}/{name}", f"{home}/done/")
    assert found(spec, home) == {"done/a": "a", "done/b": "b"}


def test_a_pattern_with_a_final_slash_matches_only_folders(spec, home, tree):
    spec.rm(f"{home}/*/", recursive=True)
    assert spec.ls(home, detail=False) == [f"{home}/f"]


@pytest.mark.parametrize("call", ["copy", "mv", "get", "put"])
@pytest.mark.parametrize("second", ["done/new", "done/.//new", "link/new"])
def test_two_lists_never_send_two_files_to_one_place(client, spec, home, tmp_path, tree, call, second):
    client.symlink("done", f"{home}/link")
    (tmp_path / "link").symlink_to("done")
    origin, destination = tmp_path if call == "put" else home, tmp_path if call == "get" else home
    with pytest.raises(errors.Invalid, match="would replace"):
        getattr(spec, call)([f"{origin}/f", f"{origin}/run/f"], [f"{destination}/done/new", f"{destination}/{second}"])
    assert found(spec, home) == {name: name for name in NAMES}
    assert not (tmp_path / "done/new").exists()


@pytest.mark.parametrize("link", ["link", "symlink"])
def test_a_put_never_sends_two_files_to_two_names_of_one(client, spec, home, tmp_path, tree, link):
    getattr(client, link)(f"{home}/f", f"{home}/other")
    with pytest.raises(errors.Invalid, match="would replace"):
        spec.put([f"{tmp_path}/run/f", f"{tmp_path}/done/f"], [f"{home}/f", f"{home}/other"])
    assert client.read(f"{home}/f") == b"f"


@pytest.mark.parametrize(
    "call, sources, targets",
    [("copy", ["f", "run/f"], ["run/f", "f"]), ("copy", ["f", "run/f"], ["run/f", "new"]), ("mv", "ff", "ab")],
)
def test_two_lists_never_lose_a_source_before_its_turn(spec, home, tree, call, sources, targets):
    with pytest.raises(errors.Invalid):
        getattr(spec, call)([f"{home}/{name}" for name in sources], [f"{home}/{name}" for name in targets])
    assert found(spec, home) == {name: name for name in NAMES}


def test_two_lists_may_copy_a_file_twice_and_then_replace_it(spec, home, tree):
    spec.copy([f"{home}/f", f"{home}/f", f"{home}/run/f"], [f"{home}/a", f"{home}/b", f"{home}/f"])
    assert found(spec, home) == {name: name for name in NAMES} | {"a": "f", "b": "f", "f": "run/f"}


@pytest.mark.parametrize(
    "sources, targets",
    [(["link/f", "f"], ["new", "run/f"]), (["done", "f"], ["new", "new/f"]), (["link", "f"], ["new", "new/f"])],
)
def test_moves_never_replace_what_another_of_them_moves(client, spec, home, tree, sources, targets):
    client.symlink("run", f"{home}/link")
    with pytest.raises(errors.Invalid, match="would replace"):
        spec.mv([f"{home}/{name}" for name in sources], [f"{home}/{name}" for name in targets])
    assert found(spec, home) == {name: name for name in NAMES}


@pytest.mark.parametrize("target", ["run/f", "link/f", "run/step/f", "run/added"])
def test_a_move_never_lands_in_a_folder_that_another_takes_away(client, spec, home, tree, target):
    client.symlink("run", f"{home}/link")
    with pytest.raises(errors.Invalid, match="would replace"):
        spec.mv([f"{home}/run", f"{home}/f"], [f"{home}/old", f"{home}/{target}"])
    assert found(spec, home) == {name: name for name in NAMES}


def test_a_file_is_not_moved_both_with_its_folder_and_apart(spec, home, tree):
    with pytest.raises(errors.Invalid, match="moved to two"):
        spec.mv([f"{home}/run/f", f"{home}/run"], [f"{home}/kept", f"{home}/old"])
    assert found(spec, home) == {name: name for name in NAMES}


def test_a_move_may_add_to_a_folder_that_another_moves(client, spec, home, tree):
    spec.mv([f"{home}/done", f"{home}/f"], [f"{home}/new", f"{home}/new/added"])
    assert (client.read(f"{home}/new/f"), client.read(f"{home}/new/added")) == (b"done/f", b"f")
