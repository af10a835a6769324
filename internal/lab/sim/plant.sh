#!/usr/bin/env bash
# Shows that the tests can fail. It plants each bug of bugs/*.txt, by a build overlay
# that leaves the tree as it is, and expects it to be caught.
#   plant.sh           every bug
#   plant.sh NAME...   only those
# JOBS bugs are tried at once. SEEDS is the range that the simulation searches.
#
# A bug is these lines:
#   bug NAME
#   in FILE               then, as often as needed:
#   - text in the file
#   + what takes its place
#   test ./PACKAGE TEST   that catches it; without this line, the simulation must
#   sim FLAG              of that simulation, such as --amend
set -euo pipefail
self=$(realpath "$0")
bugs=$(dirname "$self")/bugs
cd "$bugs/../../../.."

if (($# != 1)); then
	(($#)) || { mapfile -t names < <(sed -n 's/^bug //p' "$bugs"/*.txt) && set -- "${names[@]}"; }
	printf '%s\n' "$@" | xargs -n 1 -P "${JOBS:-$((($(nproc) + 3) / 4))}" "$self"
	exit
fi
name=$1
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

verdict() {
	printf '%-36s %s\n' "$name" "$2"
	exit "$1"
}

bug='' file='' old='' entries=() catcher=() flags=()
while read -r key value; do
	[[ $key == bug ]] && bug=$value
	[[ $bug == "$name" ]] || continue
	case $key in
	in)
		file=$work/tree/$value
		install -D -m 644 "$value" "$file" || verdict 1 "STALE: there is no $value"
		entries+=("\"$PWD/$value\": \"$file\"")
		;;
	-) old=$value ;;
	+)
		text=$(<"$file")
		[[ $text == *"$old"* ]] || verdict 1 "STALE: the code no longer has: $old"
		printf '%s\n' "${text/"$old"/"$value"}" >"$file"
		;;
	sim) flags=("$value") ;;
	test) read -ra catcher <<<"$value" ;;
	esac
done < <(cat "$bugs"/*.txt)
[[ -n $file ]] || verdict 1 "no such bug"
(IFS=, && echo "{\"Replace\": {${entries[*]}}}") >"$work/overlay.json"

if ((${#catcher[@]})); then
	go test -tags drill -overlay "$work/overlay.json" -vet off -short -failfast -timeout 3m -run "^${catcher[1]}\$" "${catcher[0]}" >"$work/out" 2>&1 &&
		verdict 1 "MISSED by ${catcher[*]}"
	grep -qE '^(--- FAIL|panic:)' "$work/out" || verdict 1 "STALE: $(head -n 3 "$work/out" | tr '\n' ' ')"
	verdict 0 "${catcher[1]}"
fi
go build -overlay "$work/overlay.json" -o "$work/lab" ./cmd/lantern-lab || verdict 1 "STALE: it does not build"
"$work/lab" sim "${flags[@]}" --seeds "${SEEDS:-1..5000}" --workers 4 >"$work/out" 2>&1 || true
caught=$(grep -m 1 '^seed ' "$work/out") || verdict 1 MISSED
verdict 0 "${caught:0:120}"
