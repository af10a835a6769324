#!/usr/bin/env bash
# Checks every promise from outside, on real processes: see PROMISES.md.
#   checker/last-check.sh BIN SEED [PART...]
# BIN has lantern and lantern-lab. A PART is "story" or a file's name in scenarios/last-check, without .toml.
# The default is all of them, JOBS at a time. Each wants three cores, and takes four to seven minutes.
# It needs Linux and network namespaces. Records go to OUT, and those of parts that pass are deleted unless KEEP=1.
set -euo pipefail
(($# >= 2)) || { sed -n '2,6s/^# //p' "$0" >&2; exit 2; }
bin=$(realpath "$1") seed=$2
shift 2
cd "$(dirname "$0")/.."
mapfile -t scenarios < <(basename -s .toml scenarios/last-check/*.toml)
(($#)) || set -- story "${scenarios[@]}"
jobs=${JOBS:-$((($(nproc) + 2) / 3))}
out=$(realpath -m "${OUT:-$(mktemp -d -t last-check-XXXX)}")
mkdir -p "$out/bin"
go -C checker build -o "$out/bin/" ./...
cp "$bin/lantern" "$bin/lantern-lab" "$out/bin/"

isolated() { unshare --map-root-user --net sh -c 'ip link set lo up && exec "$@"' sh "$@"; }

run_part() {
	local part=$1 result=PASS dir=$out/$1
	if [[ $part == story ]]; then
		isolated "$out/bin/story" -lab "$out/bin/lantern-lab" -seed "$seed" "$dir"
	else
		isolated checker/run.sh "$out/bin" "scenarios/last-check/$part.toml" "$dir/record" \
			--seed "$seed" --dir "$dir/cluster" --report "$out/$part.json"
	fi >"$out/$part.txt" 2>&1 || result=FAIL
	[[ $result == FAIL || ${KEEP:-} == 1 ]] || rm -rf "$dir"
	echo "$result $part" | tee -a "$out/results"
}

echo "Seed $seed. Each part's output is in $out/PART.txt."
: >"$out/results"
for part; do
	while (($(jobs -rp | wc -l) >= jobs)); do wait -n; done
	run_part "$part" &
done
wait
sed -n 's/^FAIL //p' "$out/results" | while read -r part; do
	echo "--- $part"
	grep -E -A2 'VIOLATION| times:$|^(story|checker|probe|lantern-lab): ' "$out/$part.txt" | cut -c 1-400 || tail "$out/$part.txt"
done
[[ $(grep -c ^PASS "$out/results") == "$#" ]]
