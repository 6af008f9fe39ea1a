# For bugs that the simulator shows under load, in virtual time and with its limits unchanged. Source it after lib.sh.
if [ -n "${SIMULATOR:-}" ]; then
  ln -s "$(realpath "$SIMULATOR")" "$T/sim.test"
else
  go test -c -o "$T/sim.test" ./internal/verify/sim || cannot "the simulator does not build"
fi
MISSED=
# A script may set this to the name of the only limit that it is about.
LIMIT=

# simulate NAME FLAGS... runs a test of the simulator. Its output stays only if it fails.
simulate() { (cd internal/verify/sim && GOMAXPROCS=2 exec "$T/sim.test" "${@:2}") >"$T/$1.failed" 2>&1 && rm "$T/$1.failed"; }

# note NAME notes that run if it missed a limit.
note() {
  local output=$T/$1.failed
  [ -e "$output" ] || return 0
  ! grep -E 'broken: |^panic: ' "$output" || worse "$1 did more than miss a limit"
  grep MISSED "$output" | sed "s/^[[:space:]]*/$1: /" | grep . || cannot "$1 failed in another way: $(tail -3 "$output")"
  ! grep -q "MISSED $LIMIT" "$output" || MISSED+=" $1,"
}

play() { simulate "$@"; note "$1"; }

# A seed may take minutes and 4 GiB, so a large machine plays several at once.
seeds() {
  local seed
  for seed; do
    while (($(jobs -rp | wc -l) > $(nproc) / 8)); do wait -n; done
    simulate "seed $seed" -test.run 'TestSweep$' -seed "$seed" &
  done
  wait
  for seed; do note "seed $seed"; done
}
scenarios() { play "$1" -test.run 'TestFindings$' -findings -only "$1"; }

judge_by_simulator() {
  [ -z "$MISSED" ] || bug "a limit is missed in:${MISSED%,}"
  mended "every limit is kept"
}

# judge_by_seed TEST SEED PATTERN plays one seed of a test. The pattern says how it is known to fail.
judge_by_seed() {
  simulate seed -test.run "^$1\$" -first "$2" -seeds 1 && mended "seed $2 passes"
  local said
  said=$(grep -om1 "$3" "$T/seed.failed") || worse "seed $2 fails in another way: $(head -3 "$T/seed.failed")"
  bug "$said"
}
