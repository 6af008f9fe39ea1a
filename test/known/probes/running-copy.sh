# start_a_copy founds three nodes with 40 in the record. While they are stopped, a copy of them starts at other addresses, and stays up as LAB.
start_a_copy() {
  local name
  found --shards 4 --window 10s
  collect n2 40 first
  stop_cleanly n1 n2 n3
  mkdir "$T/copy"
  for name in n1 n2 n3; do cp -a "$(about $name .dir)" "$T/copy/$name"; done
  LAB=127.0.0.1:$((PORT + 60))
  MEMORY=$(mktemp -d -p /dev/shm); trap 'stop "${!PID[@]}"; rm -rf "$MEMORY"; finish' EXIT
  start_copies 1 2 3
  serves() { "$WAYBILL" status --addr $LAB >/dev/null 2>&1; }
  within 60 serves || cannot "the copy did not run as a cluster of its own"
}

start_copies() {
  local i founders=n1=$LAB,n2=127.0.0.1:$((PORT + 70)),n3=127.0.0.1:$((PORT + 80))
  for i; do
    spawn copy$i env WAYBILL_RUN_DIR="$MEMORY/$i" "$WAYBILL" serve --name n$i --dir "$T/copy/n$i" --listen 127.0.0.1:$((PORT + 50 + 10 * i)) \
      --founders $founders --shards 4 --window 10s
  done
}

# go_on_and_replace_a_disk has the real cluster acknowledge 4000 more. Then n1's disk dies, and it starts on the copy's.
# A control run stops the rest of the copy first.
go_on_and_replace_a_disk() {
  start n1 n2 n3
  within 60 ready n1 n2 n3 || cannot "the cluster did not come back"
  collect n2 4000 second
  sleep 3
  stop n1 copy1
  [ -z "$CONTROL" ] || stop copy2 copy3
  rm -rf "$(about n1 .dir)"
  cp -a "$T/copy/n1" "$(about n1 .dir)"
  start n1
  sleep 25
}
