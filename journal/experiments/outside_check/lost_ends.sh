#!/bin/bash
# One answer, and then hosts lose their disks. Prints the answer's rows at each of three stages.
# Usage: lost_ends.sh FOLDER PORT HOST HOST HOST [LOST...]
# The hosts are h1 to h3, and h1 is lost unless others are named.
set -eu
port=$2 lost=${*:6}
mkdir "$1" && cd "$1"
ringserve stand-in v1 --layers 3 >/dev/null
ringserve init --loaders "127.0.0.1:$port" >/dev/null
cat >plan.toml <<END
name = "m"
model = "v1"
[[rings]]
name = "a"
stages = [{ host = "$3", layers = 0 }, { host = "$4", layers = 1 }, { host = "$5", layers = 2 }]
END
nodes=()
node() {
    ringserve "$1" --name "$2" --listen "127.0.0.1:$((port + $3))" >>"$2.log" 2>&1 &
    nodes[$3]=$!
}
trap 'kill "${nodes[@]}"' EXIT
node loader loader 0
node gateway g1 1
node agent h1 2
node agent h2 3
node agent h3 4
ringserve load plan.toml >/dev/null 2>&1
curl -s "127.0.0.1:$((port + 1))/v1/completions" -H 'Content-Type: application/json' \
    -d '{"prompt": "a b c", "max_tokens": 20, "ignore_eos": true}' | grep -o '"usage":.*'
for host in ${lost:=h1}; do kill -KILL "${nodes[${host#h} + 1]}"; done
sleep 1
for host in $lost; do
    rm -r ".ringserve/agent-$host"
    node agent "$host" $((${host#h} + 1))
done
sleep 8
ringserve usage
