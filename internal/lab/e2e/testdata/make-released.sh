#!/usr/bin/env bash
# Makes released.tar.gz: a stopped cluster, its archive, receipts and a client's kept commits, all written by release 0161e2d.
# Its keys guard nothing. Its ports are below those of any dev cluster, so that the addresses in its log never lead to another test's nodes.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap '"$work/kestrel" dev down --dir "$work/made"; rm -rf "$work"' EXIT
mkdir "$work/source" "$work/made"
git -C "$here/../../../.." archive 0161e2d | tar -x -C "$work/source"
cd "$work/source"
sed -i 's/firstPort = 10000/firstPort = 700/; s/portCount = .*/portCount = 40/' internal/tools/dev/ports.go
go build -o "$work/kestrel" ./cmd/kestrel
export PATH=$work:$PATH KESTREL_PROFILE=$work/made/profile.toml

cd "$work/made"
kestrel dev up --dir . --acceptors 3 --spares 2 --replicas 1 --retain 256KiB --archive "file://$PWD/archive"
for batch in $(seq 0 59); do
	seq -f 'order %g' $((batch * 20)) $((batch * 20 + 19)) | kestrel append --key "patient-$((batch % 3))" --writer ward --first-seq $((batch * 20 + 1)) --receipts "$work/receipts" >/dev/null
	[ "$batch" != 29 ] || kestrel member replace n3=n4
done
mkdir receipts
cp "$work"/receipts/{0,1,1198,1199}.json receipts
sleep 10 # the archive takes the last blocks, and the nodes drop the first
kestrel dev down --dir .
sed -i "s|$PWD|FOLDER|" dev.json n*/node.toml
rm -r run/* profile.toml.members
tar --owner=0 --group=0 --numeric-owner -czf "$here/released.tar.gz" .
