#!/usr/bin/env bash
# Runs every case that docs/reference/performance.md gives for one machine, each on a fresh cluster.
# It prints a line for each run, and then each case's medians. docs/develop/bench.md defines the figures.
# It needs Linux, Go, 32 cores to itself, 60 GB of memory, and 15 GB under TMPDIR, which should be on the disk to be measured.
#
# Usage: compare/one-machine.sh [ROUNDS [GROUP...]]
# The groups are loopback, faults, replicas, links, stalls, sweep and highest. Five rounds of them all take about 40 minutes.
# BASE is the commit that loopback alternates with, or a folder that holds its files.
set -euo pipefail
rounds=${1:-5}
groups=("${@:2}")
[ ${#groups[@]} -gt 0 ] || groups=(loopback faults replicas links stalls sweep highest)
base=${BASE:-6dd3518}
[ ! -d "$base" ] || base=$(realpath "$base")
cd "$(dirname "$0")/.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

peak=(--payload random --rate 120000 --duration 12s)
site=(--replicas 8 --archive s3)
excused=("${site[@]}" --excuse-reader)
fields=(acked_per_s p50_ms worst_second_p99_ms worst_window_ratio delivery_p99_ms reader_lag_max_ms
	recovered_ms delivery_recovered_ms archive_lag_max_s server_cpu_s_per_million)

# run CASE PROGRAM FLAG... prints the figures of one run. A run that fails is shown, and counts in the medians if it has figures.
run() {
	local line=$1 field value
	if ! "$work/$2" swap "${@:3}" >"$work/out" 2>"$work/log"; then
		echo "$1 FAILED: $(grep -m 1 '^kestrel-lab:' "$work/log")" | tee -a "$work/failures"
	fi
	for field in "${fields[@]}"; do
		value=$(grep -o "\"$field\":[-0-9.]*" "$work/out" | sed -n '1s/.*://p') || true
		[ -z "$value" ] || line+=" $field=$value"
	done
	echo "$line" | tee -a "$work/runs"
}

loopback() {
	run swap-base base "${peak[@]}"
	run swap today "${peak[@]}"
	run idle-base base --control --payload random --rate 100 --duration 12s
	run idle today --control --payload random --rate 100 --duration 12s
}

faults() {
	run control today "${peak[@]}" --control
	run slow-other today "${peak[@]}" --slow-other
	run pause-other today "${peak[@]}" --pause-other
}

# In the group above the frozen acceptor is also the node of a busy hospital. Here the hospitals have nodes of their own.
replicas() {
	run control-replicas today "${peak[@]}" --replicas 8 --control
	run pause-other-replicas today "${peak[@]}" --replicas 8 --pause-other
}

# The checking reader takes the whole log through one replica's link, which cannot also carry a full share for the
# other replicas. So that replica is excused from carrying, but for the first case here.
links() {
	run link-unexcused today "${peak[@]}" "${site[@]}" --link 300
	run link today "${peak[@]}" "${excused[@]}" --link 300
	run dead-leaver today "${peak[@]}" "${excused[@]}" --link 300 --dead-leaver
	run thin-newcomer today "${peak[@]}" "${excused[@]}" --link 300 --thin-newcomer
}

stalls() {
	run stall today "${peak[@]}" "${excused[@]}" --link 300 --stall 500ms
	run stall-leader today "${peak[@]}" "${excused[@]}" --link 300 --stall 500ms --stall-leader
}

# The thinnest links cannot carry the peak, so those runs may fail. A dip shows whether the trouble ends when its cause does.
sweep() {
	for link in 100 150 200 250; do
		run "link-$link" today "${peak[@]}" "${excused[@]}" --link "$link"
	done
	for link in 100 200; do
		run "dip-$link" today "${peak[@]}" "${excused[@]}" --link 300 --dip "$link"
	done
}

# run.sh builds etcd and NATS, and alternates them with Kestrel.
highest() { compare/run.sh "$rounds" 12 highest; }

medians() {
	local name field median line
	for name in $(awk '!seen[$1]++ { print $1 }' "$work/runs"); do
		line="median $name"
		for field in "${fields[@]}"; do
			median=$(grep "^$name " "$work/runs" | grep -o " $field=[-0-9.]*" | sed 's/.*=//' | sort -g |
				awk '{ v[NR] = $1 } END { if (NR) print (v[int((NR + 1) / 2)] + v[int(NR / 2) + 1]) / 2 }') || true
			[ -z "$median" ] || line+=" $field=$median"
		done
		echo "$line"
	done
}

for group in "${groups[@]}"; do
	case $group in
	loopback)
		if [ ! -d "$base" ]; then
			mkdir "$work/base.src"
			git archive "$base" | tar -x -C "$work/base.src"
			base=$work/base.src
		fi
		go -C "$base" build -o "$work/base" ./cmd/kestrel-lab
		;;
	faults | replicas | links | stalls | sweep | highest) ;;
	*)
		echo "there is no group $group: see the head of $0" >&2
		exit 2
		;;
	esac
done
go build -o "$work/today" ./cmd/kestrel-lab

# A virtual machine is slow the first time that it touches a page, which can halve what it carries. So one run is not counted.
"$work/today" swap "${peak[@]}" "${site[@]}" >/dev/null 2>&1 || true

touch "$work/runs"
for group in "${groups[@]}"; do
	if [ "$group" = highest ]; then
		highest
		continue
	fi
	for _ in $(seq "$rounds"); do
		"$group"
	done
done
medians
[ ! -e "$work/failures" ]
