#!/usr/bin/env bash
# Shows that the simulation can fail. It plants each bug of bugs.txt in turn, by a
# build overlay that leaves the tree as it is, and looks for a seed that catches it,
# or else for a scripted test.
#   plant.sh           every bug
#   plant.sh NAME...   only those
# SEEDS is the range to search, and WORKERS the number of seeds at once.
set -euo pipefail
bugs=$(realpath "$(dirname "$0")/bugs.txt")
cd "$(dirname "$0")/../../.."
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

# overlay NAME writes the files that a bug changes, and the overlay that names them.
overlay() {
	local key value bug='' file='' old='' text entries=()
	rm -rf "$work/tree"
	while read -r key value; do
		[[ $key == bug ]] && bug=$value
		[[ $bug == "$1" ]] || continue
		case $key in
		in)
			file=$work/tree/$value
			install -D -m 644 "$value" "$file"
			entries+=("\"$value\": \"$file\"")
			;;
		-) old=$value ;;
		+)
			text=$(<"$file")
			if [[ $text != *"$old"* ]]; then
				echo "$1: the code no longer has: $old" >&2
				return 1
			fi
			printf '%s\n' "${text/"$old"/"$value"}" >"$file"
			;;
		esac
	done <"$bugs"
	if [[ -z $file ]]; then
		echo "$1: no such bug in $bugs" >&2
		return 1
	fi
	(IFS=, && echo "{\"Replace\": {${entries[*]}}}") >"$work/overlay.json"
}

by_seed() {
	"$work/lab" sim --seeds "${SEEDS:-1..5000}" --workers "${WORKERS:-$(nproc)}" >"$work/out" 2>&1
	grep -m 1 '^seed ' "$work/out"
}

by_script() {
	go test -overlay "$work/overlay.json" -skip 'Seeds|TooManyLiars' ./internal/lab/sim ./internal/protocol/... >"$work/out" 2>&1
	grep -m 1 -A 1 '^--- FAIL' "$work/out" | tr -s ' \n' ' ' | sed 's/^--- FAIL: //'
}

names=("$@")
((${#names[@]})) || mapfile -t names < <(sed -n 's/^bug //p' "$bugs")
missed=0
for name in "${names[@]}"; do
	if ! overlay "$name"; then
		missed=1
		continue
	fi
	go build -overlay "$work/overlay.json" -o "$work/lab" ./cmd/lantern-lab
	if ! caught=$(by_seed) && ! caught=$(by_script); then
		caught=MISSED missed=1
	fi
	printf '%-26s %s\n' "$name" "$caught"
done
exit "$missed"
