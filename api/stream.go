package api

// The library's stream starts as an HTTP/1.1 GET of StreamPath with
// "Connection: Upgrade" and "Upgrade: " + StreamProtocol, which the node
// answers with 101, and its cluster's id in ClusterHeader and its lineage in LineageHeader. From then on each side sends frames:
// Requests one way and Responses, in any order, the other.
//
// A request may name a lineage in LineageHeader too. A node that lacks its recovery then refuses the request.
//
// A frame is the length of its message and the message's CRC-32C, each in four
// bytes, little-endian, and then the message.
//
// Requests should have tags other than 0, which the node uses for notices about
// the stream as a whole. An overloaded node stops reading, pings included, and
// then sends OVERLOADED notices, each of which says when the next is due: it is alive and has
// lost nothing, so sending again would not help. After a frame that is too long
// or fails its checksum, it sends an UNKNOWN notice and hangs up.
//
// A notice also tells when the lineage has changed. No answer repeats it, and none has a checksum
// of its request: a frame that was damaged on its way fails its own.
//
// While a large frame arrives, with the client's pings behind it, the node sends notices that
// hold nothing but when the next is due.
//
// A node that is short of CPU sets GatherMicros in its responses. A client may
// ignore it, and should if it is only waiting for its answers. Some also have TurnMicros and LapMicros,
// which tell how much longer a packet could wait at no cost.
const (
	StreamPath     = "/v1/stream"
	StreamProtocol = "waybill/1"
	ClusterHeader  = "Waybill-Cluster"
	LineageHeader  = "Waybill-Lineage"
	// AddressesHeader has a new client's addresses, with commas between them. The answer has ListedHeader if
	// each of them is that of a node of the cluster.
	AddressesHeader = "Waybill-Addresses"
	ListedHeader    = "Waybill-Listed"
	// KnownHeader has the id of the client's cluster. If the client has followed a restore, its first cluster's id and a plus sign come before that.
	// If it has been told a SourceHeader, a slash and that text come last.
	KnownHeader = "Waybill-Known"
	// SourceHeader is in the answer of a restored cluster to a client that lacks the time of that restore. It has the id of a cluster
	// that was backed up, a hyphen, and that time.
	SourceHeader = "Waybill-Source"
	// UnrelatedHeader is in an answer if the request's LineageHeader or KnownHeader shows that this cluster is no real restore of the client's.
	UnrelatedHeader = "Waybill-Unrelated"
	// HintsHeader asks for notices that hold nothing but a Hint, one for each change of owner that the node hears of.
	HintsHeader = "Waybill-Hints"

	FrameHeaderSize = 8
)
