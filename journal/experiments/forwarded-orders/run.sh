#!/bin/bash
# run.sh SEED...: run it here, beside lantern and lantern-lab built with the patch. sum.py prints the results.
one() { # case side seed
 n=$1-$2-$3; rm -f "$n".tally; f=calm.toml; [ "$1" = dead ] && f=dead.toml
 LANTERN_TALLY=$PWD/$n.tally LANTERN_FORWARD=$([ "$2" = forward ] && echo 1) LANTERN_LYING=$([ "$1" = lying ] && echo 6,7) ./lantern-lab run $f --seed "$3" --report "$n".json > "$n".out 2>&1
}
for seed in "$@"; do for c in calm dead lying; do for s in home forward; do one $c $s "$seed"; done; done; done
