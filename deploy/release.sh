#!/usr/bin/env bash
# Builds a release archive for each platform, and their checksums, in dist/. The
# same commit and Go release give the same bytes, so that operators can compare.
#   deploy/release.sh [OS/ARCH...]      the default is this machine's
set -euo pipefail
cd "$(dirname "$0")/.."
(($#)) || set -- "$(go env GOOS)/$(go env GOARCH)"
mkdir -p dist
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

for platform; do
	CGO_ENABLED=0 GOOS=${platform%/*} GOARCH=${platform#*/} go build -trimpath -buildvcs=true -o "$work/stage/bin/" ./cmd/...
	version=$(go version -m "$work/stage/bin/lantern" | awk '$1 == "mod" { print $3 }')
	name=lantern-$version-${platform/\//-}
	# The source is a tenth of the binaries' size, and the docs link into it.
	git ls-files -z | xargs -0 cp --parents -t "$work/stage"
	mv "$work/stage" "$work/$name"
	tar -C "$work" --sort=name --owner=0 --group=0 --numeric-owner --mode=u=rwX,go=rX \
		--mtime="@$(git log -1 --format=%ct)" -c "$name" | gzip -n >"dist/$name.tar.gz"
	echo "dist/$name.tar.gz"
done
(cd dist && sha256sum lantern-"$version"-*.tar.gz >SHA256SUMS)
