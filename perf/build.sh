#!/usr/bin/env bash
# Builds into out/perf all that run.sh needs. The argument is the baseline: a commit, or a folder with its source.
set -euo pipefail
baseline=$1
if [ -d "$baseline" ]; then baseline=$(realpath "$baseline"); fi
cd "$(dirname "$0")/.."
work=$PWD/out/perf
rm -rf "$work"
mkdir -p "$work"

if [ ! -d "$baseline" ]; then
	git archive --prefix=baseline-source/ "$baseline" | tar -x -C "$work"
	baseline=$work/baseline-source
fi

build() {
	go build -C "$2" -buildvcs=false -o "$work/$1" ./cmd/quillmesh
	go build -C "$2" -buildvcs=false -tags faults -o "$work/$1-faults" ./cmd/quillmesh
}
build baseline "$baseline"
build final .
go build -buildvcs=false -o "$work/quillmesh-lab" ./cmd/quillmesh-lab
go build -C perf -o "$work/perf" .
(cd perf/peers && npm ci --ignore-scripts --no-audit --no-fund --loglevel=error)
command -v etcd >/dev/null || { apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq etcd-server >/dev/null; }
