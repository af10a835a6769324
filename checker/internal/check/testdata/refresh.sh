#!/usr/bin/env bash
# Records scenario.toml anew, and keeps that run's throwaway keys, with which
# the tests make operators sign what they never did. Then it records revoke.toml.
set -euo pipefail
here=$(cd "$(dirname "$0")" && pwd)
work=$(mktemp -d)
trap 'rm -rf "$work"' EXIT

go -C "$here/../../../.." run ./cmd/lantern-lab run "$here/scenario.toml" --record "$work/record" --dir "$work/lab"
gzip -9n <"$work/record/run.jsonl" >"$here/record.jsonl.gz"
cat "$work"/lab/operator-?/keys.pem >"$here/throwaway-keys.pem"

go -C "$here/../../../.." run ./cmd/lantern-lab run "$here/revoke.toml" --record "$work/revoke"
gzip -9n <"$work/revoke/run.jsonl" >"$here/revoke.gz"
