#!/usr/bin/env bash
# Builds into out/perf all that run.sh needs. The arguments are the first version and the last release: each a commit, or a folder with its source.
set -euo pipefail
cd "$(dirname "$0")/.."
work=$PWD/out/perf
rm -rf "$work"
mkdir -p "$work"

build() {
	local source=$2
	if [ ! -d "$source" ]; then
		git archive --prefix="$1-source/" "$source" | tar -x -C "$work"
		source=$work/$1-source
	fi
	go build -C "$source" -buildvcs=false -o "$work/$1" ./cmd/quillmesh
}
build baseline "$1"
build previous "$2"
build final .
go build -buildvcs=false -o "$work/quillmesh-lab" ./cmd/quillmesh-lab
go build -C perf -o "$work/perf" .
(cd perf/peers && npm ci --ignore-scripts --no-audit --no-fund --loglevel=error)
command -v etcd >/dev/null || { apt-get update -qq && DEBIAN_FRONTEND=noninteractive apt-get install -y -qq etcd-server >/dev/null; }
