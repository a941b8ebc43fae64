#!/bin/sh
# Runs bench.py with a time limit, in namespaces of its own: the network has only loopback, and
# every process of the run ends with it.
export OMP_NUM_THREADS=1 OPENBLAS_NUM_THREADS=1
exec timeout --signal=KILL "${LIMIT_S:-900}" \
    unshare --map-root-user --net --pid --mount-proc --kill-child \
    sh -c 'ip link set lo up && "$@"' sh "${PYTHON:-python}" "$(dirname "$0")/bench.py" "$@"
