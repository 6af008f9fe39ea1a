package machine

// All times are in microseconds. A `now` that the driver gives is from a clock that counts through sleep and is never set.
const (
	millisecond = 1000
	second      = 1000 * millisecond
)

// Config is what an opening of an outbox starts from.
type Config struct {
	// Name is the device's name.
	Name string `json:"name"`
	// MaxInFlight bounds the unanswered ids, apart from those of stuck shards. Slow shards count for half of it at most. It is from 1 to 1,000.
	MaxInFlight int64 `json:"maxInFlight"`
	// Jitter scales each pause, in thousandths. It is drawn from 750 to 1,250.
	Jitter int64 `json:"jitter"`
	// Epoch is what the device's wall clock read when `now` was 0.
	Epoch int64 `json:"epoch"`
	// Heard is what [Machine.Heard] returned at the file's last commit, or 0.
	Heard int64 `json:"heard,omitempty"`
	// Past is what [Machine.Past] returned then, or empty.
	Past string `json:"past,omitempty"`
	// Tag returns a new random text of 12 letters or digits.
	Tag func() string `json:"-"`
}

// Write is what the machine knows of a queued write. The file keeps all of it.
type Write struct {
	Number int64  `json:"number"`
	Key    string `json:"key"`
	// With has the keys of its parts.
	With []string `json:"with,omitempty"`
	// Size is about how many bytes the write takes in a request.
	Size int64 `json:"size"`
	// Stream is its identity. One that 1.0.0 queued may have none yet.
	Stream string `json:"stream,omitempty"`
	// Client is set if 1.0.0 gave it an id under another identity.
	Client string `json:"client,omitempty"`
	// Seq is that of its latest id, or 0. Void says that this id can never apply.
	Seq  int64 `json:"seq,omitempty"`
	Void bool  `json:"void,omitempty"`
	// Lineage is that of its id. Without an id, it is the latest under which the write is known not to have been sent.
	Lineage string `json:"lineage,omitempty"`
	// Floor is the last id that the file knows this shard to have recorded for this stream, or 0. Older libraries kept a time here.
	Floor int64 `json:"floor,omitempty"`
	// FloorLineage is that of the floor's id. A floor holds only in a history that has its record.
	FloorLineage string `json:"floorLineage,omitempty"`
	// Former is the seq of its first id that became void under another lineage. A restore can bring that id's write back.
	Former int64 `json:"former,omitempty"`
	// Since is when it was queued, by the device's wall clock.
	Since int64 `json:"since,omitempty"`
	// Heard is an id that some shard had recorded before the write got its next id. It bounds the age of a write that has a
	// lineage. Without one, the opening had heard from no node, and a restore may have set cluster time back unseen.
	Heard int64 `json:"heard,omitempty"`
	// Release is that of an older library which queued it, and may have sent it since.
	Release string `json:"release,omitempty"`
}

// Save is a write's new state.
type Save struct {
	Write
	// Result, if set, settles the write, and the machine has forgotten it.
	Result *Answer `json:"result,omitempty"`
}

// Answer is a node's answer, with the names that JSON gives to outcomes and causes.
type Answer struct {
	Outcome    string `json:"outcome"`
	Cause      string `json:"cause,omitempty"`
	Reason     string `json:"reason,omitempty"`
	Position   int64  `json:"position,omitempty"`
	Stuck      bool   `json:"stuck,omitempty"`
	OutOfScope bool   `json:"outOfScope,omitempty"`
	Checksum   string `json:"checksum,omitempty"`
	// A search could have found no id below KeptFrom, and the stream's claims from before ClaimsLost may be lost.
	// For an id with a lineage, KeptFrom is where a search above that id must begin.
	KeptFrom   int64 `json:"keptFrom,omitempty"`
	ClaimsLost int64 `json:"claimsLost,omitempty"`
	// WithoutParts says that it is APPLIED and has no results of parts, or blames a part and does not tell what its field held.
	WithoutParts bool `json:"withoutParts,omitempty"`
	// Detail is the driver's. It comes back in the result.
	Detail any `json:"-"`
}

// The kinds of call.
const (
	// Greet asks for the time, and whether the token may write as Client.
	Greet = "greet"
	// Send, Look and Cancel are about Items. A Cancel has one.
	Send   = "send"
	Look   = "look"
	Cancel = "cancel"
	// Claim is a write to Stream's record under the id Client, Seq and Lineage. It moves `last` from From to To, and appends Event to `claims`.
	Claim = "claim"
	// Read asks for a page of `claims` in Stream's record, from Position on.
	Read = "read"
)

// Call is one request. The driver sends it once, as the machine does all retries.
type Call struct {
	ID       int64  `json:"id"`
	Kind     string `json:"kind"`
	Items    []Item `json:"items,omitempty"`
	Stream   string `json:"stream,omitempty"`
	Client   string `json:"client,omitempty"`
	Seq      int64  `json:"seq,omitempty"`
	Lineage  string `json:"lineage,omitempty"`
	From     string `json:"from,omitempty"`
	To       string `json:"to,omitempty"`
	Event    string `json:"event,omitempty"`
	Position int64  `json:"position,omitempty"`
}

// Item is an id, for the key and the operations of a queued write. One with After is sent as `strict`, and each is looked up with `trace`.
type Item struct {
	Number  int64  `json:"number"`
	Client  string `json:"client"`
	Seq     int64  `json:"seq"`
	Lineage string `json:"lineage,omitempty"`
	After   int64  `json:"after,omitempty"`
	// Doubted says that a look-up brings the write.
	Doubted bool `json:"doubted,omitempty"`
}

// Reply is what a node said to a call. Anything else is silence.
type Reply struct {
	// Now is cluster time. It and Lineage are empty if the node told none.
	Now     int64  `json:"now,omitempty"`
	Lineage string `json:"lineage,omitempty"`
	// Refusal is set if the call was refused whole.
	Refusal *Answer `json:"refusal,omitempty"`
	// Checksum is that of the request as it was sent, or empty if the protocol has its own check.
	Checksum string `json:"checksum,omitempty"`

	// Answers has one for each item, or one for a claim.
	Answers []Answer `json:"answers,omitempty"`

	// These answer a greeting.
	Shards   int64 `json:"shards,omitempty"`
	Window   int64 `json:"window,omitempty"`
	Writable bool  `json:"writable,omitempty"`
	// StuckShards have had no owner for seconds.
	StuckShards []int64 `json:"stuckShards,omitempty"`

	// These answer a read. A record that was never written has no events.
	Events []string `json:"events,omitempty"`
	More   bool     `json:"more,omitempty"`
}

// Output is the work of one step.
type Output struct {
	// Saves go into one commit. They are in the order of their numbers, and include the puts.
	Saves []Save `json:"saves,omitempty"`
	// Calls are made once that has succeeded. Each ends in one [Machine.Answered].
	Calls []Call `json:"calls,omitempty"`
	// WakeAt is when the next step is due if nothing happens, or 0.
	WakeAt int64 `json:"wakeAt,omitempty"`
	// Trouble is why writes wait, if that is more than being offline. Troubled is the first of those, or 0 for all.
	Trouble  *Answer `json:"trouble,omitempty"`
	Troubled int64   `json:"troubled,omitempty"`
}
