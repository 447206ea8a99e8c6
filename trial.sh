#!/bin/bash
# trial.sh TRIALS ARGS...
t=$1; shift
case $t in *slack*) echo 300000 >/proc/self/timerslack_ns ;; *shm*) export TMPDIR=/dev/shm ;; esac
KESTREL_TRIAL=${t/base/sync,lend,walk,tables,lanes} ./lab swap --rate 120000 --duration 5s --payload random --json "$@" 2>/dev/null | tail -1 | python3 -c "
import json,sys; d=json.load(sys.stdin); print('$t $*',*[round(d[k],1) for k in 'acked_per_s server_cpu_s_per_million p50_ms worst_second_p99_ms fresh_p99_ms wrong'.split()])"
