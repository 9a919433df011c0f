# Runs "$@" with the filesystem at $1, as a copy-on-write overlay that only this task sees.
# The job's snapshot is in ./lower, and whatever the task changes collects in ./upper.
set -e
mount_point=$1
shift
mkdir lower upper work

mounts='
    set -e
    mount --bind "$PACTFS_DATA" lower
    # "volatile" spares the disk a sync of files that are about to be thrown away.
    mount --no-canonicalize -t overlay -o lowerdir=lower,upperdir=upper,workdir=work,userxattr,volatile overlay "$0" || {
        echo "pactfs: cannot mount an overlay on $0. Each worker needs that folder, and Linux 5.11 or later." >&2
        exit 1
    }
    # The snapshot shows an absolute link with $PACTFS_DATA before its target. Here the target must mean what it says.
    mount -t tmpfs tmpfs "${PACTFS_DATA%/*}"
    ln -s / "$PACTFS_DATA"
    exec "$@"'

if ((EUID == 0)); then
    exec unshare --mount --propagation slave sh -c "$mounts" "$mount_point" "$@"
fi
# Anybody else is root in a user namespace for as long as it takes to mount.
exec unshare --map-root-user --mount --propagation slave sh -c "$mounts" "$mount_point" \
    unshare --map-user="$EUID" --map-group="$(id -g)" "$@"
