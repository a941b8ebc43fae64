#!/bin/bash
# The figures of journal/decisions/flex.md: three runs of each case, five clusters at a time.
# It needs 32 idle cores and about 15 minutes. Each run's report goes to the folder $1.
# A pattern in $2 selects cases.
out=$1
mkdir -p "$out"
cases=(
  "reload flex --reload --tail 10"
  "steady flex --warm 150 --window 80 --tail 10 --load-s 0"
  "lost flex --fault lose-host --warm 70 --window 60 --event-at 10 --tail 10"
  "alone flex --rate 0 --warm 45 --window 55 --load-s 0"
  "plain streams --sessions 1000 --prompt-tokens 256 --warm 45 --window 55 --tail 0 --load-s 0"
  "jump flex --jump --warm 20 --window 11 --tail 6 --load-s 0"
)
for case in "${cases[@]}"; do
  [[ ${case%% *} =~ ${2:-.} ]] || continue
  for run in 1 2 3; do
    echo "ringserve bench ${case#* } --check-idly > $out/${case%% *}-$run.txt 2>&1"
  done
done | xargs -P 5 -d '\n' -n 1 sh -c
grep -H RESULT "$out"/*.txt
