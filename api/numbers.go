package api

// These are the schema's numbers for the fields that are read or written by hand, in plain.go, encoded.go
// and response.go. The tests of those compare them with the generated code.
const (
	requestTag     = 1
	requestWrite   = 2
	requestOutcome = 4
	requestRecord  = 5

	keyRequestKey      = 1
	keyRequestMaxStale = 2

	writeClient  = 1
	writeSeq     = 2
	writeAfter   = 3
	writeKey     = 4
	writeOps     = 5
	writeThen    = 6
	writeLineage = 7
	writeStrict  = 9

	batchList = 1

	followUpKey = 1
	followUpOps = 2

	queuedClient   = 1
	queuedSeq      = 2
	queuedFollowUp = 3

	opAdd    = 1
	opAppend = 2
	opMove   = 3
	opExpire = 4

	// opField is that of an Add, an Append or a Move.
	opField     = 1
	addAmount   = 2
	addMin      = 3
	addMax      = 4
	appendEvent = 2
	moveFrom    = 2
	moveTo      = 3
	expireTTL   = 1

	responseTag    = 1
	responseNow    = 2
	responseHint   = 3
	responseAnswer = 4
	responseRecord = 5
	responseGather = 10

	hintShard = 1
	hintNode  = 2
	hintTerm  = 3

	answerOutcome  = 1
	answerResults  = 3
	answerNow      = 4
	answerPosition = 6

	recordCounters  = 1
	recordStates    = 2
	recordHistories = 3
	recordExpiresAt = 4

	mapKey   = 1
	mapValue = 2

	resultTotal    = 1
	resultPosition = 2
	resultState    = 3
)
