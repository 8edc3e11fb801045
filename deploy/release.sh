#!/usr/bin/env bash
# Builds a release into a folder: static binaries, the clients' packages, the files for operators, and their checksums.
# Usage: deploy/release.sh VERSION FOLDER [OS/ARCH...]
set -euo pipefail
cd "$(dirname "$0")/.."
version=$1 out=$2
shift 2

mkdir -p "$out"
out=$(realpath "$out")
if [ -n "$(ls -A "$out")" ]; then
	echo "$out is not empty: delete it, or name another folder" >&2
	exit 1
fi

for platform in "$@"; do
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} \
		go build -trimpath -ldflags "-X main.release=$version" -o "$out/quillmesh-$version-${platform/\//-}" ./cmd/quillmesh
done
node web/package-client.mjs "$version" "$out"
make wheel WHEEL_DIR="$out"
cp deploy/quillmesh.service deploy/alerts.yml deploy/dashboard.json deploy/nginx.conf "$out"

cd "$out"
sha256sum -- * >SHA256SUMS
cat SHA256SUMS
