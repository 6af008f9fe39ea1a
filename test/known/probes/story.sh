# For bugs that a story in the simulator shows. Source it after lib.sh.

# tell NAME [PACKAGE [FLAGS...]] plays probes/NAME.go as a test of the simulator, or of that package, and succeeds if that passes.
tell() {
  local package=${2:-internal/verify/sim}
  sed 1d "$HERE/probes/$1.go" >"$T/story.go"
  jq -n --arg from "$PWD/$package/known_story_test.go" --arg to "$T/story.go" '{Replace: {($from): $to}}' >"$T/overlay.json"
  go test -c -vet=off -overlay "$T/overlay.json" -o "$T/sim.test" "./$package" || cannot "the story does not build"
  "$T/sim.test" -test.run "$(grep -om1 '^func Test\w*' "$T/story.go" | cut -c6-)\$" "${@:3}" >"$T/sim.out" 2>&1
}

# bug_if PATTERN takes that part of the story's failure as the verdict.
bug_if() {
  local said
  said=$(grep -om1 "$1" "$T/sim.out") || cannot "the story failed in another way: $(tail -3 "$T/sim.out")"
  bug "$said"
}
