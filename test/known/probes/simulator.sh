# For bugs that the simulator shows under load, in virtual time and with its limits unchanged. Source it after lib.sh.
if [ -n "${SIMULATOR:-}" ]; then
  ln -s "$(realpath "$SIMULATOR")" "$T/sim.test"
else
  go test -c -o "$T/sim.test" ./internal/verify/sim || cannot "the simulator does not build"
fi
MISSED=
# A script may set this to the name of the only limit that it is about.
LIMIT=

# play NAME FLAGS... runs a test of the simulator, and notes the name if a limit is missed.
play() {
  local name=$1; shift
  (cd internal/verify/sim && GOMAXPROCS=2 "$T/sim.test" "$@") >"$T/sim.out" 2>&1 && return
  ! grep -E 'broken: |^panic: ' "$T/sim.out" || worse "$name did more than miss a limit"
  grep MISSED "$T/sim.out" | sed "s/^[[:space:]]*/$name: /" | grep . || cannot "$name failed in another way: $(tail -3 "$T/sim.out")"
  ! grep -q "MISSED $LIMIT" "$T/sim.out" || MISSED+=" $name,"
}
seeds() { local seed; for seed; do play "seed $seed" -test.run 'TestSweep$' -seed "$seed"; done; }
scenarios() { play "$1" -test.run 'TestFindings$' -findings -only "$1"; }

judge_by_simulator() {
  [ -z "$MISSED" ] || bug "a limit is missed in:${MISSED%,}"
  mended "every limit is kept"
}
