#!/usr/bin/env bash
# real.sh OUT: a rehearsal on one machine, with a network namespace for each host, real TCP, and the delays of seven sites.
# It needs root, and makes the folder OUT.
#   RATE=20000 H=7 SECS=24 EVERY=8s   the load, the hospitals, and the time between replacements
#   MTU=9000 CC=cubic LINK=1GiB       the network
#   ROUTE="initcwnd 100"              more words for each host's route
#   RETAIN=256MiB MEMORY=12g          what each node keeps, and the memory that stands in for all the disks
#   KESTREL_SYNC_US=1000              how long a sync takes
#   SEAT_CORES=2 REST=18-31           pins each seat to cores of its own, from core 0, and all else to the rest
#   BIN=FOLDER                        kestrel-lab and wan, built already with the tag "bed"
set -euo pipefail
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --mount --net "$0" "$@"
here=$(cd "$(dirname "$0")" && pwd) out=${1:?name a folder for the results}
: "${RATE:=20000}" "${H:=7}" "${SEAT_CORES:=0}"
sites=(0 3 8 13 18 24 30) seats=9

mkdir "$out"
work=$(mktemp -d)
mount -t tmpfs -o "size=${MEMORY:-12g}" line "$work"
trap 'umount -l "$work"; rmdir "$work"' EXIT
mkdir "$work/trace"
if [ -z "${BIN:-}" ]; then
	BIN=$work
	(cd "$here/../.." && go build -tags bed -o "$BIN" ./cmd/kestrel-lab ./internal/lab/wan)
fi
rehearse=("$BIN/kestrel-lab" rehearse --plan "$work/plan")

places=() hosts=()
for ((i = 0; i <= seats + H; i++)); do
	places[i]=${sites[i % 7]}
	hosts[i]=10.88.0.$((i + 1))@${places[i]}
done
list() { local IFS=,; echo "${hosts[*]:$1:$2}"; }
"${rehearse[@]}" plan --seats "$(list 0 $seats)" --hospitals "$(list $seats "$H")" --desk "$(list $((seats + H)) 1)" \
	--rate "$RATE" --duration "${SECS:-24}s" --replace-every "${EVERY:-8s}" --no-shams --restart-every 0 --expire 15s \
	--retain "${RETAIN:-256MiB}" --preallocate 0 --link "${LINK:-1GiB}"

rest=${REST:+taskset -c $REST}
coproc WAN { exec $rest "$BIN/wan" "${MTU:-9000}" "${places[@]}"; }
for i in "${!hosts[@]}"; do read -r "spaces[$i]" <&"${WAN[0]}"; done

start=$(($(date +%s) + 9)) players=()
for i in "${!hosts[@]}"; do
	pin=$rest
	if ((i < seats && SEAT_CORES)); then pin="taskset -c $((i * SEAT_CORES))-$(((i + 1) * SEAT_CORES - 1))"; fi
	KESTREL_TRACE=$work/trace KESTREL_SYNC_US=${KESTREL_SYNC_US:-1000} KESTREL_SCALE=${KESTREL_SCALE:-$(((119999 + RATE) / RATE))} \
		KESTREL_EVEN=1 KESTREL_CONNECT_S=4 KESTREL_DRAIN_S=2 \
		$pin nsenter --net="${spaces[i]}" "${rehearse[@]}" play --host "${hosts[i]%@*}" --start $start \
		--data "$work/$i" --out "$out/$i" >"$out/$i.log" 2>&1 &
	players+=($!)
done
failed=0
for player in "${players[@]}"; do wait "$player" || failed=1; done
eval "exec ${WAN[1]}>&-"
wait

mv "$work"/trace/* "$out"
"${rehearse[@]}" report "$out" >"$out/report.json" || failed=1
python3 -B "$here/account.py" --brief "$out"
exit $failed
