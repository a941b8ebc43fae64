#!/bin/bash
# A reload that starts after a long overload. Tessaly's timing, with one layer a stage.
# Usage: drain.sh FOLDER SEED MIX RATE DRAIN_S [CACHE_ROWS]
set -eu
here=$(dirname "$(realpath "$0")") seed=$2 mix=$3 rate=$4 drain=$5 cache=${6:-1500000} lead=120
mkdir "$1" && cd "$1"
echo 'big = "sk-big-0123456789abcdef0123456789"' >keys.toml
for v in 1 2; do
    ringserve stand-in v$v --layers 12 --seed $v >/dev/null
    {
        printf 'name = "m"\nmodel = "v%s"\n[reload]\ndrain_s = %s\n' $v "$drain"
        printf '[limits]\ncache_rows = %s\n' "$cache"
        printf '[stand_in]\nbatch_ms = 8.0\nrow_us = 40.0\nload_s = 10\n'
        printf '[[rings]]\nname = "east"\nstages = [\n'
        for i in $(seq 0 11); do echo "{ host = \"h$((i / 2))\", layers = $i },"; done
        echo ']'
    } >v$v.toml
done
ringserve up v1.toml --port 0 --api-keys keys.toml >up.log 2>&1 &
up=$!
trap 'kill $up' EXIT
until [ -f .ringserve/nodes.json ]; do sleep 0.5; done
gateway=$(grep -o 'http://[0-9.:]*' .ringserve/nodes.json | head -1 | cut -c 8-)
python "$here/clients.py" clients.jsonl --gateways "$gateway" --seed "$seed" --mix "$mix" \
    --rate "$rate" --seconds $((lead + 15 + drain)) &
clients=$!
sleep "$lead"
began=$(date +%s.%N)
ringserve load v2.toml --json >load.json 2>load.log
cat >operator.jsonl <<END
{"do": "load", "generation": 1, "weights": 1, "began": 0, "end": 0, "complete": true}
{"do": "load", "generation": 2, "weights": 2, "began": $began, "end": $(date +%s.%N), "complete": true}
END
wait $clients
