#!/usr/bin/env bash
# make-released.sh RELEASE makes RELEASE.tar.gz: a stopped cluster of that release in its second era, and all that its tools and clients have stored.
# Its keys guard nothing. Its ports are below those of any dev cluster, so that the addresses in its log never lead to another test's nodes.
# It needs Debian's python3-hl7.
set -euo pipefail
release=$1
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'jobs -rp | xargs -r kill || true; "$work/kestrel" dev down --dir "$work/made"; rm -rf "$work"' EXIT
mkdir "$work/source" "$work/made"
git -C "$here/../../.." archive "$release" | tar -x -C "$work/source"
cd "$work/source"
sed -i 's/firstPort = 10000/firstPort = 750/; s/portCount = .*/portCount = 40/' internal/dev/ports.go
go build -o "$work/kestrel" ./cmd/kestrel
export PATH=$work:$PATH KESTREL_PROFILE=$work/made/profile.toml
example() { exec /usr/bin/python3 "$work/source/examples/$1" "$2" >/dev/null; }
orders() { seq -f 'order %g' "$1" "$2" | kestrel append --key "patient-$(($1 / 20 % 3))" --writer ward --first-seq $(($1 + 1)) --receipts "$work/receipts" >/dev/null; }
message() { printf 'MSH|^~\\&|CPOE|NORTH|PHARMACY|SOUTH|20270104120000||RDE^O11|%s|P|2.5\nPID|1||SECRET-77^^^NORTH^MR~SECRET-ann^^^NHS&2.16.840&ISO^NH||SECRET^ANN\nRXE||SECRET warfarin\n' "$1" | example hl7/send.py 795; }
stop() { jobs -rp | xargs kill && wait; }

cd "$work/made"
kestrel dev up --dir . --acceptors 3 --spares 2 --retain 256KiB --archive "file://$PWD/archive"
for first in $(seq 0 20 280); do orders "$first" $((first + 19)); done
kestrel member replace n3=n4
kestrel consortium anchor --dir consortium
kestrel dev down --dir .
rm -r n3
kestrel dev restore --dir .
kestrel dev up --dir .
for first in $(seq 300 20 580); do orders "$first" $((first + 19)); done

# The consumer, the cursor and the watcher get as far as position 600, which is the message m1. Only the log has m2.
example webhook.py 793 &
example hl7/listen.py 794 &
kestrel bridge mllp --listen 127.0.0.1:795 --authority NHS &
kestrel bridge mllp --deliver 127.0.0.1:794 --cursor cursor --type RDE >/dev/null &
kestrel consume pharmacy --webhook http://127.0.0.1:793/ >/dev/null &
kestrel audit --follow --genesis genesis.json --keep watched --interval 1s >/dev/null &
sleep 3
message m1
kestrel lookup patient-1 >/dev/null
sleep 15
stop
kestrel bridge mllp --listen 127.0.0.1:795 --authority NHS &
sleep 3
message m2
stop
sleep 10 # the archive takes the last blocks
kestrel dev down --dir .

# Every disk goes back twice, which forks the log. Neither branch is kept, but their proof is.
cp -a . "$work/unforked"
mkdir "$work/fork"
for branch in this that; do
	kestrel dev up --dir .
	echo "$branch" | kestrel append --receipts "$work/fork/$branch"
	kestrel dev down --dir .
	find . -mindepth 1 -delete
	cp -a "$work/unforked/." .
done
kestrel audit --genesis genesis.json --out proof.json "$work/fork" || [ $? = 3 ]
kestrel evidence export --genesis genesis.json --out exported.evidence n1/data
mkdir receipts
cp "$work"/receipts/{0,299,300,599}.json receipts
sed -i "s|$PWD|FOLDER|" dev.json n*/node.toml
rm -r run/* profile.toml.members
tar --owner=0 --group=0 --numeric-owner -czf "$here/$release.tar.gz" .
