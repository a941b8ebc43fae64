#!/bin/bash
# The figures of journal/decisions/flex.md: three runs of each case, seven clusters at a time.
# It needs 32 idle cores and about 12 minutes. Each run's report goes to the folder $1.
out=$1
mkdir -p "$out"
cases=(
  "reload flex --reload"
  "lost flex --fault lose-host --warm 70 --window 60 --event-at 10"
  "steady flex --warm 90 --window 90"
  "jump flex --jump --warm 40 --window 12"
  "alone flex --rate 0 --warm 45 --window 30"
  "plain streams --sessions 1000 --prompt-tokens 256 --warm 45 --window 30 --tail 0"
)
for case in "${cases[@]}"; do
  for run in 1 2 3; do
    echo "ringserve bench ${case#* } --check-idly > $out/${case%% *}-$run.txt 2>&1"
  done
done | xargs -P 7 -d '\n' -n 1 sh -c
grep -H RESULT "$out"/*.txt
