# Sourced by the other scripts, from the repository's root. It installs what building needs, and only what is missing.

this_file=$PWD/scripts/set-up.sh

# Installs Debian packages, as root or through sudo. Fails if it cannot.
install_packages() {
    (($#)) || return 0
    local apt=(env DEBIAN_FRONTEND=noninteractive apt-get -qq)
    command -v apt-get > /dev/null || return 1
    ((EUID == 0)) || { command -v sudo > /dev/null && apt=(sudo "${apt[@]}"); } || return 1
    echo "Installing $*" >&2
    # Suites run side by side, and apt does not wait for its locks. This file stands in for them.
    { flock 9 && "${apt[@]}" update && "${apt[@]}" install --yes --no-install-recommends "$@" > /dev/null 9<&-; } 9< "$this_file"
}

# Each argument is PROGRAM:PACKAGE, or one name for both. Fails, naming the packages, if some are still missing.
install_programs() {
    local need missing=()
    for need; do
        command -v "${need%:*}" > /dev/null || missing+=("${need#*:}")
    done
    install_packages "${missing[@]}" || { echo "Missing, and could not be installed: ${missing[*]}" >&2; return 1; }
}

target=$(realpath -m "${CARGO_TARGET_DIR:-target}")
venv=$target/venv

# Python's packages go into a virtual environment inside the build folder, never into the machine's own Python.
make_venv() {
    [[ ! -x $venv/bin/pip ]] || return 0
    install_programs python3
    if ! python3 -c 'import ensurepip' 2> /dev/null && ! install_packages python3-venv; then
        echo "Install python3-venv, and run this again." >&2
        return 1
    fi
    python3 -m venv "$venv"
}
export PIP_DISABLE_PIP_VERSION_CHECK=1

rust_wanted=$(sed -n 's/^rust-version = "\(.*\)"/\1/p' Cargo.toml)

has_rust() {
    local found
    found=$(cargo --version 2> /dev/null | cut -d ' ' -f 2)
    [[ $found ]] && printf '%s\n' "$rust_wanted" "$found" | sort --check=quiet --version-sort
}

install_rust() {
    echo "Installing Rust for $(id -un), with rustup" >&2
    if command -v rustup > /dev/null; then
        rustup toolchain install stable --no-self-update
    else
        command -v curl > /dev/null || install_packages curl ca-certificates || return 1
        curl --proto '=https' --tlsv1.2 -sSf https://sh.rustup.rs | sh -s -- -y --no-modify-path
    fi
}

install_programs cc:build-essential || exit 1

has_rust || PATH=${CARGO_HOME:-$HOME/.cargo}/bin:$PATH
has_rust || export RUSTUP_TOOLCHAIN=stable
if ! has_rust && ! { install_rust && has_rust; }; then
    echo "pactfs needs Rust $rust_wanted or later, which could not be installed. See https://rustup.rs, and run this again." >&2
    exit 1
fi

# Ends the script, as a failure in CI. Its argument names what is skipped.
skip_unless_root_can_mount() {
    ((EUID == 0)) && (: <> /dev/fuse) 2> /dev/null && return
    echo "SKIPPED $1, for want of root or /dev/fuse." >&2
    [[ ${CI:-} != true ]]
    exit
}

# A suite calls this once it has installed its tools. With SET_UP_ONLY it ends the script there. Otherwise it sets
# PACTFS_PROGRAM, and builds that as `cargo test` does, so that after that it costs nothing.
need_program() {
    [[ ! ${SET_UP_ONLY:-} ]] || exit 0
    [[ ${PACTFS_PROGRAM:-} ]] || cargo test --workspace --locked --no-run --quiet
    export PACTFS_PROGRAM=${PACTFS_PROGRAM:-$target/debug/pactfs}
}
