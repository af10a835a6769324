#!/usr/bin/env bash
# Runs a scenario on this machine as if on several, for a load that needs more open files than one process has.
#   scenarios/spread.sh BIN DIR PROCESSES SCENARIO [FLAG...]
# BIN has the programs, and DIR gets the disks, the logs and report.json. Each operator's sites have a process
# of their own, and so many PROCESSES share the owners. The flags are those of `lantern-lab node`. It needs Linux.
set -euo pipefail
lab=$1/lantern-lab dir=$2 hosts=$(seq -s, -f 127.0.0.%g 11 17)
args=(node "${@:4}" --processes "$3" --distance --start $(($(date +%s) + 6)) --operators "$hosts" --sites "$hosts" --load 127.0.0.1)
mkdir -p "$dir"
trap 'jobs -p | xargs -r kill; wait' EXIT
for host in ${hosts//,/ }; do
	"$lab" "${args[@]}" --here "$host" --dir "$dir/$host" >"$dir/$host.log" 2>&1 &
done
"$lab" "${args[@]}" --here 127.0.0.1 --dir "$dir/owners" --report "$dir/report.json"
