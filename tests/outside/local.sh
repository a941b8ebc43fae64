#!/bin/bash
# One random run on loopback. FAULT_S of 0 is a calm run.
# Usage: local.sh FOLDER SEED PORT SECONDS FAULT_S RATE
set -eu
here=$(dirname "$(realpath "$0")") seed=$2 port=$3 seconds=$4 faults=$5 rate=$6
mkdir "$1" && cd "$1"
for v in 1 2 3 4; do ringserve stand-in v$v --layers 12 --seed $v >/dev/null; done
for t in big mid small; do echo "$t = \"sk-$t-0123456789abcdef0123456789\""; done >keys.toml
ringserve init --loaders "127.0.0.1:$port" >/dev/null
nodes=()
node() {
    python "$here/node.py" "node-$2.jsonl" "$seed" 35 "$faults" ringserve "$1" --name "$2" \
        --listen "127.0.0.1:$((port + ${#nodes[@]}))" "${@:3}" >"$2.log" 2>&1 &
    nodes+=($!)
}
trap 'kill "${nodes[@]}"' EXIT
node loader loader
for name in g1 g2; do node gateway $name --api-keys keys.toml; done
for name in h1 h2 h3 h4; do node agent $name; done
python "$here/operate.py" . "$PWD" "$seed" "$seconds" changes >operator.log 2>&1 &
operator=$!
sleep 6
python "$here/clients.py" clients.jsonl --seed "$seed" --seconds "$seconds" --rate "$rate" \
    --gateways "127.0.0.1:$((port + 1)),127.0.0.1:$((port + 2))"
wait $operator
sleep 15
python "$here/operate.py" . "$PWD" "$seed" 0 usage >>operator.log 2>&1
