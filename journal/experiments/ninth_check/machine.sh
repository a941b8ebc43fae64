#!/bin/bash
# Starts one node on a machine of its own, under the outside check's recorder.
# Usage: machine.sh RECORDS STATE NAME PORT
# This folder also needs a `ringserve` program, and the `cluster` folder, `journal`, keys.toml and
# models v1 to v4 that were made for the run. Records go to RECORDS, and all that is stored to STATE.
set -eu
here=$(dirname "$(realpath "$0")") state=$2/$3 name=$3
mkdir -p "$1" "$2" && cd "$1"
case $name in
l)
    [ -d "$state" ] || { cp -r "$here/journal" "$state" && sync; }
    words=(loader)
    ;;
g*) words=(gateway --api-keys "$here/keys.toml" --model-root "$here") ;;
h*) words=(agent --model-root "$here") ;;
esac
python "$OUTSIDE/node.py" "node-$name.jsonl" 0 1 0 "$here/ringserve" "${words[@]}" --name "$name" \
    --listen "0.0.0.0:$4" --advertise "$(hostname):$4" --state-dir "$state" >>"$name.log" 2>&1 &
