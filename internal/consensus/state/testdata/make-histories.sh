#!/usr/bin/env bash
# Makes histories.json.gz, by running write_test.go among the tests of release 0a5b7b2.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT
git -C "$here/../../../.." archive 0a5b7b2 | tar -x -C "$work"
cd "$work/internal/consensus/state"
cp "$here/write_test.go" .
go test -run TestWriteHistories -v
gzip -9n <histories.json >"$here/histories.json.gz"
