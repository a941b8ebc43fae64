#!/bin/bash
# The store is lost just after an unload. Asks for the usage of a later time, which must be complete.
# Usage: lost_load.sh FOLDER PORT
set -eu
port=$2
mkdir "$1" && cd "$1"
ringserve stand-in v1 --layers 2 >/dev/null
ringserve init --loaders "127.0.0.1:$port" --state-dir l1 >/dev/null
cat >plan.toml <<END
name = "m"
model = "v1"
[[rings]]
name = "a"
stages = [{ host = "h1", layers = "0-1" }]
END
nodes=()
node() {
    ringserve "$1" --name "$2" --state-dir "$2" --listen "127.0.0.1:$((port + $3))" >>"$2.log" 2>&1 &
    nodes[$3]=$!
}
ask() {
    curl -sf "127.0.0.1:$((port + 1))/v1/completions" -d '{"prompt": "a b c"}' >/dev/null
}
trap 'kill "${nodes[@]}"' EXIT
node loader l1 0
node gateway g1 1
node agent h1 2
ringserve load plan.toml >/dev/null 2>&1
ask
ringserve unload 1
kill -KILL "${nodes[0]}"
sleep 1
rm -r l1
ringserve recover --name l1 --state-dir l1
node loader l1 0
ringserve load plan.toml >/dev/null 2>&1
sleep 10
since=$(date +%s)
ask
ringserve usage --since "$since" --require-complete
