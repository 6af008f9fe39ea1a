package trace

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
)

var kindNames = []string{Call: "call", Attempt: "attempt", Probe: "probe", Final: "final"}

func (k Kind) String() string { return kindNames[k] }

// line is one line of the JSON form. Times and durations are in microseconds.
type line struct {
	Header *headerJSON `json:"header,omitempty"`
	Fault  *faultJSON  `json:"fault,omitempty"`

	Kind     string          `json:"kind,omitempty"`
	Due      int64           `json:"due,omitempty"`
	Sent     int64           `json:"sent,omitempty"`
	Received int64           `json:"received,omitempty"`
	Node     string          `json:"node,omitempty"`
	BadLink  bool            `json:"bad_link,omitempty"`
	Attempts int             `json:"attempts,omitempty"`
	Status   int             `json:"status,omitempty"`
	Request  json.RawMessage `json:"request,omitempty"`
	Response json.RawMessage `json:"response,omitempty"`
}

type headerJSON struct {
	Shards       int   `json:"shards,omitempty"`
	Window       int64 `json:"window,omitempty"`
	KeepOutcomes int64 `json:"keep_outcomes,omitempty"`
	ClockError   int64 `json:"clock_error,omitempty"`
}

type faultJSON struct {
	Kind   string   `json:"kind"`
	Nodes  []string `json:"nodes,omitempty"`
	Detail string   `json:"detail,omitempty"`
	Start  int64    `json:"start"`
	End    int64    `json:"end"`
	Outage bool     `json:"outage,omitempty"`
}

// String returns x as one line of the JSON form.
func (x *Exchange) String() string {
	l := line{
		Kind: x.Kind.String(), Sent: x.Sent.UnixMicro(), Received: x.Received.UnixMicro(),
		Node: x.Node, BadLink: x.BadLink, Attempts: x.Attempts, Status: x.Status,
	}
	if !x.Due.IsZero() && !x.Due.Equal(x.Sent) {
		l.Due = x.Due.UnixMicro()
	}
	// Only text that isn't UTF-8 fails, and the line then lacks that part.
	l.Request, _ = protojson.Marshal(x.Request)
	if x.Response != nil {
		l.Response, _ = protojson.Marshal(x.Response)
	}
	return string(l.encode())
}

// String returns f as one line of the JSON form.
func (f *Fault) String() string { return string(faultLine(f)) }

// String returns h as one line of the JSON form.
func (h Header) String() string { return string(headerLine(h)) }

func faultLine(f *Fault) []byte {
	return line{Fault: &faultJSON{f.Kind, f.Nodes, f.Detail, f.Start.UnixMicro(), f.End.UnixMicro(), f.Outage}}.encode()
}

func headerLine(h Header) []byte {
	return line{Header: &headerJSON{
		h.Shards, h.Window.Microseconds(), h.KeepOutcomes.Microseconds(), h.ClockError.Microseconds(),
	}}.encode()
}

func (l line) encode() []byte {
	text, err := json.Marshal(l)
	if err != nil {
		panic(err) // A line holds only strings, numbers and valid JSON.
	}
	return text
}

// decodeLine refuses unknown fields, since a misspelt one would blunt a check.
func decodeLine(text []byte) (line, error) {
	var l line
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.DisallowUnknownFields()
	err := decoder.Decode(&l)
	return l, err
}

func parseHeader(text []byte) (Header, error) {
	l, err := decodeLine(text)
	if err != nil || l.Header == nil {
		return Header{}, errors.Join(errors.New("the first record must be a header"), err)
	}
	return Header{
		Shards:       l.Header.Shards,
		Window:       time.Duration(l.Header.Window) * time.Microsecond,
		KeepOutcomes: time.Duration(l.Header.KeepOutcomes) * time.Microsecond,
		ClockError:   time.Duration(l.Header.ClockError) * time.Microsecond,
	}, nil
}

func parseLine(text []byte) (Item, error) {
	l, err := decodeLine(text)
	if err != nil {
		return Item{}, err
	}
	if f := l.Fault; f != nil {
		return Item{Fault: &Fault{f.Kind, f.Nodes, f.Detail, time.UnixMicro(f.Start), time.UnixMicro(f.End), f.Outage}}, nil
	}
	x, err := l.exchange()
	return Item{Exchange: x}, err
}

func (l line) exchange() (*Exchange, error) {
	kind := slices.Index(kindNames, l.Kind)
	if kind < 0 {
		return nil, fmt.Errorf("kind %q is not one of %v", l.Kind, kindNames)
	}
	if l.Sent == 0 || l.Received < l.Sent {
		return nil, errors.New("an exchange needs sent, and received no earlier than that")
	}
	if l.Due == 0 {
		l.Due = l.Sent
	}
	x := &Exchange{
		Kind: Kind(kind), Due: time.UnixMicro(l.Due), Sent: time.UnixMicro(l.Sent), Received: time.UnixMicro(l.Received),
		Node: l.Node, BadLink: l.BadLink, Attempts: l.Attempts, Status: l.Status, Request: new(api.Request),
	}
	lenient := protojson.UnmarshalOptions{DiscardUnknown: true} // The API may grow.
	if err := lenient.Unmarshal(l.Request, x.Request); err != nil {
		return nil, fmt.Errorf("request: %w", err)
	}
	if x.Request.Request == nil {
		return nil, errors.New("request must hold one of write, cancel, outcome, record and history")
	}
	if len(l.Response) > 0 && string(l.Response) != "null" {
		x.Response = new(api.Response)
		if err := lenient.Unmarshal(l.Response, x.Response); err != nil {
			return nil, fmt.Errorf("response: %w", err)
		}
	}
	x.Request, x.Response = digestRequest(x.Request), digestResponse(x.Response)
	return x, nil
}
