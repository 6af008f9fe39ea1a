package cluster

// LatencyBounds are the upper ends of the buckets that answers are timed in, in seconds.
var LatencyBounds = [...]float64{.001, .002, .005, .01, .02, .035, .05, .1, .2, .5, 1, 2, 5}

// Traffic counts a node's work since it started. Two readings make a rate,
// so no node keeps a history.
type Traffic struct {
	// Uptime is in seconds, by the node's own clock.
	Uptime float64 `json:"uptime"`
	// Writes and Unknown count the answers to writes that settled them, and that did not.
	Writes  uint64 `json:"writes"`
	Unknown uint64 `json:"unknown"`
	Reads   uint64 `json:"reads"`
	// Duplicates counts the retries that owners here answered from completion records.
	Duplicates uint64 `json:"duplicates"`
	// Latency counts the writes answered within each of LatencyBounds, and then all of them.
	Latency []uint64 `json:"latency"`
}
