#!/usr/bin/env bash
# Runs Kestrel, etcd and NATS JetStream in turn, each on a fresh cluster, and prints a line a run.
# It needs Linux, Go and 15 GB under TMPDIR, which should be on the disk to be measured.
# Usage: compare/run.sh [ROUNDS [SECONDS [highest]]]
# With "highest" it measures only the highest rates.
#        compare/run.sh keys [KEYS]   for lookups and conditional appends, among ten records a key; the default needs 25 GB
set -euo pipefail
rounds=${1:-3} duration=${2:-8}s
cd "$(dirname "$0")"
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

server() { (
	mkdir "$work/$1.src" && cd "$work/$1.src"
	{ go mod init server && go get "$2@$3" && go build -mod=mod -o "$work/$1" "$2"; } >log 2>&1 || { cat log >&2; exit 1; }
); }
server nats github.com/nats-io/nats-server/v2 v2.15.3
go build -o "$work/compare" .

if [ "${1:-}" = keys ]; then
	go -C .. build -o "$work/kestrel" ./cmd/kestrel
	keyed() { "$work/compare" -data "$work/data" -keys "$keys" "$@"; }
	keys=${2:-2000000}
	keyed -bin "$work/kestrel" -system kestrel
	keyed -bin "$work/nats" -system nats-sync -server-env "GOMAXPROCS=6 GOGC=400"
	exit
fi

server etcd go.etcd.io/etcd/server/v3 v3.7.4
go -C .. build -o "$work/kestrel-lab" ./cmd/kestrel-lab

# The peers' settings are the best of about thirty that were tried.
peer() { "$work/compare" -data "$work/data" -dur "$duration" "$@"; }
etcd() { peer -bin "$work/etcd" -system etcd -server-env "GOMAXPROCS=8 GOGC=200" "$@"; }
nats() { peer -bin "$work/nats" -system nats-sync -server-env "GOMAXPROCS=6 GOGC=400" "$@"; }
kestrel() {
	"$work/kestrel-lab" swap --control --payload random --duration "$duration" --rate "$1" >"$work/out" 2>"$work/log" ||
		{ cat "$work/log" >&2; exit 1; }
	echo "kestrel rate=$1: acked/s=$(field acked_per_s) cpu_s/M=$(field server_cpu_s_per_million)" \
		"p50=$(field p50_ms)ms p99=$(field p99_ms)ms"
}
field() { grep -o "\"$1\":[0-9.]*" "$work/out" | sed -n '1s/.*://p'; }

for _ in $(seq "$rounds"); do
	kestrel 0
	etcd -batch 512 -inflight 16
	nats -publish atomic -batch 1000 -inflight 16
	[ "${3:-}" != highest ] || continue
	kestrel 100
	etcd -rate 100 -inflight 64
	nats -rate 100 -inflight 64 -conns 4
done
