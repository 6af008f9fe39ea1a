#!/bin/bash
# Times the commands that move a whole store. usage: whole-store.sh PROGRAM PARCELS, in a network namespace of its own.
set -euo pipefail
waybill=$(realpath "$1") parcels=$2 dir=$(mktemp -d)
export WAYBILL_ADDR=127.0.0.1:7400
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
start() {
	"$waybill" dev --dir "$dir/cluster" --shards 256 >"$dir/log" 2>&1 &
	cluster=$!
	until [ -s "$dir/cluster/cluster.json" ]; do kill -0 $cluster && sleep 0.2; done
}
nodes() { jq -r '.nodes[] | "/proc/\(.pid)/stat /proc/\(.pid)/io"' "$dir/cluster/cluster.json" | xargs awk 'NF > 20 { t += $14 + $15 } $1 == "syscr:" { r += $2 } END { print t / 100, r }'; }
timed() {
	local name=$1 before TIMEFORMAT='%R %U %S'
	shift
	before=$(nodes)
	{ time "$waybill" "$@" >"$dir/out" 2>"$dir/err"; } 2>"$dir/time" || { tail -n 3 "$dir/err" && exit 1; }
	echo "$name $(wc -l <"$dir/out") $(cat "$dir/time") $before $(nodes)" |
		awk '{ printf "%-14s %8d lines %6.2f s; CPU: command %6.2f s, nodes %6.2f s; %d reads\n", $1, $2, $3, $4 + $5, $8 - $6, $9 - $7 }'
}
start
timed fill bench --addr $WAYBILL_ADDR --aged "$parcels" --rate 100 --duration 1s --warmup 0s --scanners 50 --hubs 10 --check-time 1s
sleep 3
timed export export
timed list list --json
timed list-200 list --json --limit 200
timed changes changes
timed backup backup --to "$dir/backup"
du -sm "$dir/backup" "$dir/cluster" | cut -f1 | xargs echo "MB of the backup and the nodes:"
timed export-backup export --from "$dir/backup"
kill $cluster && wait $cluster && rm -rf "$dir/cluster"
start
timed restore restore --from "$dir/backup"
timed export-again export
