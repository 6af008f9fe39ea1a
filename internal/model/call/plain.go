package call

import (
	"fmt"
	"sync/atomic"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/base/digest"
	"github.com/parcelwise/waybill/internal/model/operation"
)

// Space is a call with room for its request's bytes. Its maker uses it again once it is answered.
// Its slices point into itself, so it must not be copied.
type Space struct {
	Call
	room [248]byte
	// spill takes the place of room and of the brief's space for a longer request, such as one with a follow-up.
	spill *[2][512]byte
}

// TakePlain makes the call for an encoded request, if that is plain and therefore good: see api.Plain.
// It goes from the bytes to the brief in one pass, and most such requests are never decoded at all.
// If it returns false, the call must be Reset.
func (s *Space) TakePlain(message []byte, replier Replier) bool {
	var p api.Plain
	if !p.Begin(message) {
		return false
	}
	b := &s.brief
	room, text := s.buffers(len(message))
	b.Kind, b.ClientID, b.Seq, b.After, b.Fingerprint, b.Lineage = Read, digest.Sum{}, 0, 0, 0, cluster.LineageName{}
	b.KeyID, s.charge = IDOf(codec.ViewString(p.Key)), readCharge
	text = append(text, p.Client...)
	b.keyAt = uint32(len(text))
	text = codec.AppendBytes(text, p.Key)
	b.opsAt, b.opsEnd, b.Kinds = uint32(len(text)), 0, 0
	if p.IsWrite {
		var plain bool
		text, plain = operation.PackPlain(text, &p, &b.Kinds)
		b.Kind, b.opsEnd = Write, uint32(len(text))
		for plain {
			var key []byte
			if key, plain = p.NextFollowUp(); key == nil || !plain {
				break
			}
			b.Kind = WriteThen
			text, plain = operation.PackPlain(appendFollowUpKey(text, key), &p, &b.Kinds)
		}
		var known bool
		if b.Lineage, known = parseLineage(p.Lineage); !plain || !known {
			return false
		}
		b.ClientID, b.Seq, b.After, b.Fingerprint = digest.Bytes(p.Client), p.Seq, p.After, fingerprint(text[b.keyAt:])
		s.charge = writeCharge(len(message), 1)
	} else {
		b.maxStaleMillis = p.MaxStaleMillis
	}
	b.text, b.Strict = text, p.Strict
	s.Replier, s.Forwarded, s.Scoped, s.Sender, s.Deadline = replier, false, false, 0, 0
	s.tag, s.request, s.encoded = p.Tag, nil, append(room, message...)
	return true
}

// latestLineage saves decoding what nearly all writes of a cluster have in common.
var latestLineage atomic.Pointer[parsedLineage]

type parsedLineage struct {
	text string
	name cluster.LineageName
}

func parseLineage(text []byte) (_ cluster.LineageName, ok bool) {
	if latest := latestLineage.Load(); latest != nil && latest.text == string(text) {
		return latest.name, true
	}
	name, err := cluster.ParseLineageName(text)
	if err == nil && len(text) > 0 {
		latestLineage.Store(&parsedLineage{string(text), name})
	}
	return name, err == nil
}

// SetAfter changes that of a write that has not been submitted. It returns the scratch space, for the next.
func (s *Space) SetAfter(after uint64, scratch []byte) []byte {
	if s.encoded != nil {
		// It can only fail by its size, and then it has changed nothing.
		if scratch = api.AppendWithAfter(scratch[:0], s.encoded, after); s.TakePlain(scratch, s.Replier) {
			return scratch
		}
	}
	request := s.Request()
	request.GetWrite().After = after
	s.Reset(request, s.Replier)
	return scratch
}

// buffers returns empty ones for a request of some size, and for its brief's text.
func (s *Space) buffers(size int) (room, text []byte) {
	switch {
	case size <= len(s.room):
		return s.room[:0], s.brief.space[:0]
	case size > len(s.spill[0]):
		return nil, make([]byte, 0, size)
	case s.spill == nil:
		s.spill = new([2][512]byte)
	}
	return s.spill[0][:0], s.spill[1][:0]
}

// Request returns the call's request. For a plain one, the first use costs as much as serving it: prefer the Brief.
func (c *Call) Request() *api.Request {
	if c.request == nil {
		c.request = new(api.Request)
		if err := c.request.UnmarshalVT(c.encoded); err != nil || c.encoded == nil {
			panic(fmt.Sprintf("call: the request %x was answered already, or is malformed: %v", c.encoded, err))
		}
	}
	return c.request
}

// FollowUps appends a write's to list, each encoded. They are good until the reply.
func (c *Call) FollowUps(list [][]byte) [][]byte {
	if c.encoded != nil {
		return api.PlainFollowUps(list, c.encoded)
	}
	for _, followUp := range c.request.GetWrite().GetThen() {
		list = append(list, api.AppendMessage(nil, followUp))
	}
	return list
}

// AppendRequest appends the encoded request to buf.
func (c *Call) AppendRequest(buf []byte) []byte {
	if c.encoded != nil {
		return append(buf, c.encoded...)
	}
	return api.AppendMessage(buf, c.request)
}

// RequestSize returns how much AppendRequest appends.
func (c *Call) RequestSize() int {
	if c.encoded != nil {
		return len(c.encoded)
	}
	return c.request.SizeVT()
}
