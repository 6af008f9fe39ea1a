# For bugs that a story on real nodes shows. Source it after lib.sh.
. "$HERE/probes/story.sh"

# tell_on_nodes NAME plays probes/NAME.go with the helpers of ./test.
tell_on_nodes() { tell "$1" test -program "$WAYBILL"; }
