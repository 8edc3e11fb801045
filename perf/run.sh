#!/usr/bin/env bash
# Takes every figure of docs/performance.md afresh, with the programs that build.sh made. The argument is the number of runs.
set -euo pipefail
runs=$1
cd "$(dirname "$0")"
perf=../out/perf/perf

rm -f results/*.csv
$perf -runs "$runs" age
for _ in $(seq "$runs"); do
	$perf round baseline
	$perf round final
	$perf engine
	$perf peers
done
for rate in 10000 20000; do
	$perf sustain $rate
done
$perf report
rm -r ../out/perf
