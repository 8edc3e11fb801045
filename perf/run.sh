#!/usr/bin/env bash
# Takes every figure of docs/performance.md afresh, with the programs that build.sh made. The argument is the number of runs.
set -euo pipefail
runs=$1
cd "$(dirname "$0")"
perf=../out/perf/perf

rm -f results/*.csv
$perf age
$perf engine
for _ in $(seq "$runs"); do
	for build in baseline previous final; do
		$perf round $build
	done
	$perf peers
done
$perf report
rm -r ../out/perf
