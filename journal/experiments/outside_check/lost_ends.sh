#!/bin/bash
# One answer, and then h1 loses its disk. Prints the answer's rows at each of three stages.
# Usage: lost_ends.sh FOLDER PORT HOST HOST HOST
set -eu
port=$2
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
ringserve load plan.toml >/dev/null 2>&1
curl -s "127.0.0.1:$((port + 1))/v1/completions" -H 'Content-Type: application/json' \
    -d '{"prompt": "a b c", "max_tokens": 20, "ignore_eos": true}' | grep -o '"usage":.*'
kill -KILL "${nodes[2]}"
sleep 1
rm -r .ringserve/agent-h1
node agent h1 2
sleep 8
ringserve usage
