#!/usr/bin/env bash
# Runs Kestrel, etcd and NATS JetStream in turn, each on a fresh cluster, and prints a line a run.
# It needs Linux, Go and 15 GB under TMPDIR, which should be on the disk to be measured.
# Usage: compare/run.sh [ROUNDS [SECONDS [highest]]]
# With "highest" it leaves out the nearly idle runs.
#        compare/run.sh settings [SECONDS]   for the highest rates of etcd and NATS under several settings, to find the best for a machine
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

# The peers' settings are the best of about forty that were tried. A later flag overrides an earlier one.
peer() { "$work/compare" -data "$work/data" -dur "$duration" "$@"; }
etcd() { peer -bin "$work/etcd" -system etcd -server-env "GOMAXPROCS=8 GOGC=200" "$@"; }
nats() { peer -bin "$work/nats" -system nats-sync -server-env "GOMAXPROCS=6 GOGC=400" "$@"; }
etcd_highest() { etcd -batch 512 -inflight 16 "$@"; }
nats_highest() { nats -publish atomic -batch 1000 -inflight 16 "$@"; }

# A virtual machine is slow the first time that it touches a page. So one run is not counted.
etcd_highest -server-env "GOMAXPROCS=8 GOGC=800" >/dev/null

if [ "${1:-}" = settings ]; then
	try() { echo "[${*:2}] $("$@" 2>&1)"; }
	try etcd_highest
	try etcd_highest -batch 1024
	try etcd_highest -inflight 48
	try etcd_highest -batch 128 -inflight 64
	try etcd_highest -server-env "GOMAXPROCS=8 GOGC=800"
	try etcd_highest -server-env "GOMAXPROCS=4 GOGC=400"
	try nats_highest
	try nats_highest -inflight 48
	try nats_highest -server-env "GOMAXPROCS=12 GOGC=800"
	try nats_highest -publish fast -conns 1
	exit
fi

go -C .. build -o "$work/kestrel-lab" ./cmd/kestrel-lab
# kestrel RATE [FLAG...]
kestrel() {
	"$work/kestrel-lab" swap --control --payload random --duration "$duration" --rate "$@" >"$work/out" 2>"$work/log" ||
		{ cat "$work/log" >&2; exit 1; }
	echo "kestrel rate=$*: acked/s=$(field acked_per_s) cpu_s/M=$(field server_cpu_s_per_million)" \
		"p50=$(field p50_ms)ms p99=$(field p99_ms)ms"
}
field() { grep -o "\"$1\":[0-9.]*" "$work/out" | sed -n '1s/.*://p'; }
one_hospital() { kestrel "$1" --clients 1 --replicas 2 --writers 10000; }

for _ in $(seq "$rounds"); do
	kestrel 0
	etcd_highest
	etcd_highest -batch 128 -inflight 64 # about as good
	nats_highest
	one_hospital 0
	one_hospital 120000
	[ "${3:-}" != highest ] || continue
	kestrel 100
	etcd -rate 100 -inflight 64
	nats -rate 100 -inflight 64 -conns 4
done
