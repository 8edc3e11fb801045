#!/usr/bin/env bash
# Runs the tests in files with the build tag "long", and those of open bugs, which are named TestBug.
# Many judge a time limit, so each gets eight cores to itself. Those of a package that begin with t.Parallel() share theirs.
set -euo pipefail
cd "$(dirname "$0")/../.."

# list prints a package and a pattern of tests on each line.
list() {
	find client cmd internal -name node_modules -prune -o -name '*_test.go' -print | sort | xargs awk '
		FNR == 1 { long = 0; package = FILENAME; sub(/\/[^\/]*$/, "", package) }
		/^\/\/go:build long/ { long = 1 }
		test != "" {
			if (/\.Parallel\(\)/) together[owner] = together[owner] "|" test; else alone[++count] = owner " " test
			test = ""
		}
		/^func Test/ && (long || /^func TestBug/) { test = $2; sub(/\(.*/, "", test); owner = package }
		END {
			if (test != "") alone[++count] = owner " " test
			for (package in together) print package, substr(together[package], 2)
			for (i = 1; i <= count; i++) print alone[i]
		}'
}

# run keeps a job's output together, and prints it only if the job fails.
run() {
	local pinned=() began=$SECONDS output
	if ((lanes > 1)) && taskset -c $((lanes * 8 - 1)) true 2>/dev/null; then
		pinned=(taskset -c "$((lane * 8))-$((lane * 8 + 7))")
	fi
	if output=$("${pinned[@]}" go test -tags long -count 1 -timeout 40m -parallel 6 -run "^($2)\$" "./$1" 2>&1); then
		echo "ok   $((SECONDS - began))s $1 $2"
	else
		printf '%s\nFAIL %s\n' "$output" "$((SECONDS - began))s $1 $2"
		return 1
	fi
}

lanes=$((${CORES:-8} < 8 ? 1 : ${CORES:-8} / 8))
export lanes
export -f run
list | xargs -L 1 -P "$lanes" --process-slot-var lane bash -c 'run "$@"' -
