#!/usr/bin/env bash
# Runs a scenario with the probe beside it, and checks the record.
#   checker/run.sh BIN SCENARIO.toml RECORD [FLAG of lantern-lab run...]
# BIN has lantern, lantern-lab, checker and probe. RECORD is a new directory.
set -euo pipefail
bin=$1 scenario=$2 record=$3

"$bin/probe" "$record" &
probe=$!
status=0
"$bin/lantern-lab" run "$scenario" --record "$record" "${@:4}" || status=1
if [[ $(tail -n 1 "$record/run.jsonl") != '{"type":"end",'* ]]; then
	kill "$probe" 2>/dev/null
	exit 1
fi
wait "$probe"

# The record does not say how many good requests the scenario allows to fail, or to be refused.
# A comment such as "# checker: -causes" gives the checker another flag.
mapfile -t bounds < <(sed -nE -e 's/^(failed|refused) *= *([0-9.]+).*/-\1=\2/p' -e 's/^# checker: (-[a-z]+)$/\1/p' "$scenario")
"$bin/checker" "${bounds[@]}" "$record" || exit 1
exit "$status"
