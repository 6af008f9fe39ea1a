# shellcheck shell=bash
# Helpers for stories with holes, in a cluster of one shard. Source it after lib.sh.
: "${T:?}" "${HERE:?}"
HOLES=$T/holes
sed 1d "$HERE/probes/holes.go" >"$T/holes.go"
echo "{\"Replace\":{\"$PWD/cmd/holes/main.go\":\"$T/holes.go\"}}" >"$T/overlay.json"
go build -overlay "$T/overlay.json" -o "$HOLES" ./cmd/holes || cannot "the tool does not build"
holes() { "$HOLES" "$DIR/$1" 0 "$2" || cannot "no holes were made on $1"; }
# put NODE KEY OPS
put() { within 30 ask "$1" /v1/write -f -o /dev/null -d '{"client":"c","seq":'"$(date +%s%6N)"',"key":"'"$2"'","ops":['"$3"']}' || cannot "a write to $2 was not applied"; }
event() { echo '{"append":{"field":"h","event":"'"$1"'"}}'; }
flushed() { local n; for n; do ask "$n" /metrics | grep -q '^waybill_store_buffered_bytes 0' || return; done; }
checkpoint() { sleep 1; within 100 flushed "$@" || cannot "no checkpoint"; }
history_of() { ask "$1" "/v1/history?field=h&key=$2"; }
serves() { ask "$1" "/v1/record?key=$2" -f -o /dev/null -m 2; }
