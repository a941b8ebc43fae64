#!/bin/sh
# Installs, changes or upgrades the machine @@name. This file holds that machine's secret keys.
#
#     ssh root@HOST sh < @@name.sh
#
# `sh @@name.sh --root DIR` only writes its files below DIR, with the ringserve on the PATH.
# `sh @@name.sh --only ROLE` leaves the services of its other roles as they are.
set -eu

# Even a sound run warns about the masked servers, in words that read like errors.
quietly() {
    said=$("$@" 2>&1) || { printf '%s\n' "$said" >&2; exit 1; }
}

install_packages() {
    missing=""
    for package in @@packages; do
        state=$(dpkg-query --show --showformat '${db:Status-Status}' $package 2>/dev/null || true)
        [ "$state" = installed ] && continue
        missing="$missing $package"
        # These packages would start servers of their own.
        case $package in
            etcd-server) quietly systemctl mask etcd ;;
            haproxy) quietly systemctl mask haproxy ;;
        esac
    done
    if [ -n "$missing" ]; then
        echo "@@name: installing$missing"
        export DEBIAN_FRONTEND=noninteractive
        quietly apt-get update -qq
        quietly apt-get install -qq --no-install-recommends $missing
    fi
    id ringserve >/dev/null 2>&1 ||
        useradd --system --home-dir /var/lib/ringserve --shell /usr/sbin/nologin ringserve
}

# Each release has a folder of its own, so running nodes keep their code, and a failure harms none.
install_release() {
    [ -e $release/complete ] && return
    echo "@@name: installing $release"
    python3 -m venv --clear $release
    $release/bin/pip install --quiet --disable-pip-version-check \
        --constraint "$work/constraints.txt" --requirement "$work/requirements.txt" \
        "$work"/@@requirement
    sync --file-system $release
    touch $release/complete
}

unpack() {
@@payload
}

main() {
    work=$(mktemp -d)
    trap 'rm -r "$work"' EXIT
    trap 'exit 1' HUP INT PIPE TERM
    umask 022
    unpack
    case " $*" in
        *" --root "* | *" --root="*) ringserve deploy install "$work/machine.json" "$@"; return ;;
    esac
    case "$# ${1:-}" in
        "0 " | "2 --only" | "1 --only="*) ;;
        *) echo "@@name: the options are --only ROLE and --root DIR" >&2; exit 2 ;;
    esac
    [ "$(id -u)" = 0 ] || { echo "@@name: run this as root" >&2; exit 1; }
    command -v apt-get >/dev/null || { echo "@@name: this needs Debian or Ubuntu" >&2; exit 1; }
    exec 9>/run/ringserve-deploy.lock
    flock 9
    release=@@release
    install_packages
    install_release
    $release/bin/ringserve deploy install "$work/machine.json" "$@"
}

# This comes last, so a copy that was cut short does nothing.
main "$@" </dev/null
