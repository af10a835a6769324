#!/usr/bin/env bash
# Plants the bugs of bugs/*.txt, one in each build, and expects each to be caught.
# bugs/doc.go has their format.
#   plant.sh           every bug
#   plant.sh NAME...   only those
# JOBS bugs are tried at once. SEEDS is the range that the simulation searches.
# A test must catch its bug RUNS times in a row.
set -euo pipefail
cd "$(dirname "$0")/bugs"

for name; do
	grep -qxF "bug $name" ./*.txt || { echo "there is no bug $name" >&2 && exit 2; }
done
if (($# == 0)); then
	# All the builds come to gigabytes that nothing will use again.
	GOCACHE=$(mktemp -d)
	export GOCACHE
	trap 'rm -rf "$GOCACHE"' EXIT
	GOGC=400 go -C ../../../.. list -tags drill -test -export ./... >/dev/null # What they share is compiled once.
	set -- '.*'
fi
names=$(IFS='|' && echo "$*")
go test -tags drill -count 1 -v -timeout 0 -parallel "${JOBS:-$(nproc)}" \
	-run "IsCaught/^($names)\$" . -seeds "${SEEDS:-1..5000}" -runs "${RUNS:-1}" | grep --line-buffered -v '^=== '
