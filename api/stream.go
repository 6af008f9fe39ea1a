package api

// The library's stream starts as an HTTP/1.1 GET of StreamPath with
// "Connection: Upgrade" and "Upgrade: " + StreamProtocol, which the node
// answers with 101. From then on each side sends frames: Requests one way and
// Responses, in any order, the other.
//
// A frame is the length of its message and the message's CRC-32C, each in four
// bytes, little-endian, and then the message.
const (
	StreamPath     = "/v1/stream"
	StreamProtocol = "waybill/1"

	FrameHeaderSize = 8
)
