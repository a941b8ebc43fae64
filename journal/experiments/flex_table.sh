#!/bin/bash
# The figures of journal/decisions/flex.md: three runs of each case, five clusters at a time.
# It needs 32 idle cores and about 10 minutes. Each run's report goes to the folder $1.
out=$1
mkdir -p "$out"
cases=(
  "reload flex --reload --tail 10"
  "steady flex --warm 90 --window 50 --tail 8 --load-s 0"
  "alone flex --rate 0 --warm 40 --window 20 --load-s 0"
  "jump flex --jump --warm 20 --window 11 --tail 6 --load-s 0"
  "plain streams --sessions 1000 --prompt-tokens 256 --warm 40 --window 20 --tail 0 --load-s 0"
)
for case in "${cases[@]}"; do
  for run in 1 2 3; do
    echo "ringserve bench ${case#* } --check-idly > $out/${case%% *}-$run.txt 2>&1"
  done
done | xargs -P 5 -d '\n' -n 1 sh -c
grep -H RESULT "$out"/*.txt
