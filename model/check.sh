#!/usr/bin/env bash
# Checks the models with Spin. Each case either holds in every state, or must
# break, and then its shortest counterexample is printed. Needs spin and gcc.
#   model/check.sh                                   all cases
#   model/check.sh holds F=2 LIARS=1 FORGETFUL=1     one case of your own
set -euo pipefail
models=$(realpath "$(dirname "$0")")

cases=(
	# Within the fault limit, with any number of crashes.
	"holds F=1 LIARS=1 ROUNDS=4"
	"holds F=1 FORGETFUL=1 ROUNDS=2"
	"holds F=2 LIARS=2 ROUNDS=3"
	"holds F=2 LIARS=1 FORGETFUL=1 ROUNDS=1"
	"holds F=2 FORGETFUL=2 ROUNDS=1"
	# Either guard is enough, and one is needed.
	"holds F=2 LIARS=2 NO_RECORD_SYNC"
	"holds F=2 LIARS=2 NO_AGREEMENT ROUNDS=0"
	"holds F=2 LIARS=1 FORGETFUL=1 NO_AGREEMENT ROUNDS=0 PROMISE=ONE_HEAD"
	"breaks F=2 LIARS=2 NO_AGREEMENT NO_RECORD_SYNC ROUNDS=0 PROMISE=ONE_HEAD"
	# One fault past the limit forks the log.
	"breaks F=2 LIARS=3 ROUNDS=1 PROMISE=ONE_HEAD"
	"breaks F=2 LIARS=2 FORGETFUL=1 ROUNDS=1 PROMISE=ONE_HEAD"
	"breaks F=1 FORGETFUL=2 ROUNDS=1 PROMISE=ONE_HEAD"
	# Each rule is needed.
	"breaks F=2 LIARS=2 QUORUM=4 ROUNDS=1 PROMISE=ONE_HEAD"
	"breaks F=1 LIARS=1 NO_LOCK PROMISE=AGREEMENT"
	"breaks F=1 LIARS=1 NO_VOTE_SYNC ROUNDS=1 PROMISE=AGREEMENT"
	"breaks F=1 FORGETFUL=1 NO_RECOVERY PROMISE=SIGN_ONCE"
	"breaks F=1 FORGETFUL=1 EARLY_TRUST PROMISE=SIGN_ONCE"
	# A change of operators, in handover.pml.
	"holds HANDOVER"
	"holds HANDOVER PROGRESS"
	"breaks HANDOVER PROGRESS BAR"
	"breaks HANDOVER PROGRESS BAR NO_FETCH"
	"breaks HANDOVER NO_ECHO"
	"breaks HANDOVER NO_PLEDGE"
	"breaks HANDOVER EARLY_LOSS"
	"breaks HANDOVER NO_TENURE"
	# The same, with a slice before window n+1.
	"holds HANDOVER SLICES"
	"holds HANDOVER SLICES PROGRESS"
	"breaks HANDOVER SLICES PROGRESS BAR"
	"breaks HANDOVER SLICES NO_ECHO"
	"breaks HANDOVER SLICES NO_PLEDGE"
	"breaks HANDOVER SLICES EARLY_LOSS"
	# When an endorsement counts, in lapse.pml.
	"holds LAPSE"
	"breaks LAPSE NO_LAPSE PROMISE=ONCE"
	"breaks LAPSE NO_VOID PROMISE=ONCE"
	"breaks LAPSE OVER_A_CLOSE PROMISE=NOT_LISTED"
	"breaks LAPSE STALE_INDEX PROMISE=NOT_LISTED"
	"holds LAPSE ENDINGS"
	"breaks LAPSE ENDINGS NO_ENDING_VOID PROMISE=NOT_ENDED"
	"breaks LAPSE ENDINGS STALE_TABLE PROMISE=NOT_ENDED"
	"breaks LAPSE ENDINGS NO_LAPSE PROMISE=NOT_ENDED"
	"breaks LAPSE ENDINGS OVER_A_CLOSE PROMISE=NOT_ENDED"
	"breaks LAPSE TWO_STAMPS PROMISE=NOT_INVALID"
	# Who keeps a parcel, in custody.pml.
	"holds CUSTODY"
	"breaks CUSTODY BY_THE_CLOCK"
	"breaks CUSTODY NO_SYNC"
	# The upgrade, in pledge.pml.
	"holds PLEDGE"
	"holds PLEDGE RECKLESS PROMISE=ONE_FORMAT"
	"breaks PLEDGE RECKLESS PROMISE=WAY_ON"
	"breaks PLEDGE NO_READY PROMISE=WAY_ON"
	"breaks PLEDGE PREVOTER_READY PROMISE=WAY_ON"
	"breaks PLEDGE NO_KEEP PROMISE=WAY_ON"
	"breaks PLEDGE RECKLESS NO_MARK PROMISE=ONE_FORMAT"
	"breaks PLEDGE RECKLESS BLIND_PLEDGE PROMISE=ONE_FORMAT"
)

# check holds|breaks SETTING...
check() {
	local want=$1 got=unfinished search=-DDFS model=lantern.pml
	shift
	[[ $1 == *=* ]] || model=${1,,}.pml
	[[ $want == holds ]] || search=-DBFS
	work=$(mktemp -d)
	trap 'rm -rf "$work"' EXIT
	cd "$work"
	cp "$models/$model" .
	spin "${@/#/-D}" -a "$model"
	gcc -O2 -w -DSAFETY -DNOREDUCE -DMEMLIM="${MEMORY_MIB:-4096}" "$search" -o pan pan.c
	./pan -w24 >out
	if grep -q 'assertion violated' out; then
		got=breaks
	elif grep -q 'errors: 0' out && ! grep -qiE 'not completed|too small|MEMLIM' out; then
		got=holds
	fi
	{
		echo "$got: $* ($(awk '/states, stored/ { print $1 }' out) states)"
		[[ $got != breaks ]] || ./pan -S | sed -nE 's/^(operator|slice) /    &/p'
		[[ $got != unfinished ]] || cat out
		[[ $got == "$want" ]] || echo "FAILED: the case should be: $want"
	} >report
	cat report
	[[ $got == "$want" ]]
}

if (($#)); then
	check "$@"
else
	printf '%s\n' "${cases[@]}" | xargs -L 1 -P 4 "$0"
fi
