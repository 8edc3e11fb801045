#!/usr/bin/env bash
# Compares the speed of the working tree with that of a commit, the first argument. Any others are flags for "perf compare".
set -euo pipefail
cd "$(dirname "$0")/.."
base=$(git rev-parse --verify --quiet "${1:-}^{commit}") || { echo "name a commit: make compare BASE=commit" >&2; exit 2; }
shift
work=$PWD/out/compare
rm -rf "$work"
mkdir -p "$work"

git archive --prefix=baseline-source/ "$base" | tar -x -C "$work"
go build -C "$work/baseline-source" -buildvcs=false -trimpath -o "$work/baseline" ./cmd/quillmesh
rm -r "$work/baseline-source"
go build -buildvcs=false -trimpath -o "$work/final" ./cmd/quillmesh
go build -buildvcs=false -trimpath -o "$work/quillmesh-lab" ./cmd/quillmesh-lab
go build -C perf -o "$work/perf" .
"$work/perf" -work "$work" -results "$work" "$@" compare
