#!/bin/bash
# Times variants of the kernel. `build` makes them in /tmp/variants; otherwise name some to run.
cd "$(dirname "$0")/../../.."
python=$PWD/.venv/bin/python
variant() {
    mkdir -p /tmp/variants/$1 && cp -r src/ringserve /tmp/variants/$1 && cd /tmp/variants/$1/ringserve/backends/llama
    sed -i -e "$2" *.h _kernel.c
    gcc -shared -fPIC -O3 -fno-unswitch-loops -fwrapv -ffp-contract=off -fno-math-errno -fno-trapping-math -fopenmp-simd \
        -mfma -mavx512{f,bw,dq,vl,bf16} -DINITIALISE=PyInit__kernel_avx512_bf16 -I../../system \
        -I"$($python -c 'import sysconfig; print(sysconfig.get_path("include"))')" _kernel.c -lm -o _kernel_avx512_bf16.abi3.so
}
if [ "$1" = build ]; then
    variant base '' &
    variant own 's/end - row <= TILE_ROWS ? 4096 :/1 ? 4096 :/; s/DIVIDE_UP(4 \* LANES, passes)/64/' &
    variant l1 's/ahead.next, 0, 2/ahead.next/' &
    variant near 's/? 4096 :/? 1024 :/' &
    variant far 's/end - row <= TILE_ROWS ? 4096 :/0 ? 4096 :/' &
    variant rows256 's/define TASK_ROWS 64/define TASK_ROWS 256/' &
    variant unchecked 's/RETURN_TERM(Words, word, key)/return word ^ word/; s/return total_of_terms(reader.terms) ==.*/return 1;/; s/return !total_of_terms(queries.excess)/return 1/' &
    wait
    exit
fi
for name; do
    echo "$name $(PYTHONPATH=/tmp/variants/$name taskset -c 4,5 $python bench/real_model/steps.py --model /tmp/135M --repeats 3 | tail -n +2 | cut -d'|' -f3-6 | tr -d ' ' | tr '|\n' '/ ')"
done
