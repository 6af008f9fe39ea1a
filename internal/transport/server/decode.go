package server

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/model/call"
)

const (
	// maxBodySize fits the largest write even if JSON escapes every byte of it.
	maxBodySize = 2 << 20
	// A body up to smallBodySize is not counted against the node's buffers. It fits any request but a write or a batch.
	smallBodySize = 4 << 10
	// maxReasonSize cuts an error short that quotes the input.
	maxReasonSize = 300
)

// bodyLimit lets only writes be large.
func bodyLimit(k kind) int64 {
	if k == kindWrite {
		return maxBodySize
	}
	return smallBodySize
}

// checked returns a request that was decoded, or the refusal.
func checked(request *api.Request, err error) (*api.Request, *api.Answer) {
	if err != nil {
		return nil, malformed(err)
	}
	return request, call.Check(request)
}

// refuseBody answers a failure to read. That is INVALID only if the same request could never succeed.
func refuseBody(err error) *api.Answer {
	if tooLarge, ok := errors.AsType[*http.MaxBytesError](err); ok {
		return api.Refusal(api.Cause_TOO_LARGE, fmt.Sprintf("the body is over the limit of %d bytes", tooLarge.Limit))
	}
	if errors.Is(err, errNoMemory) {
		return overloaded(err.Error())
	}
	return api.Refusal(api.Cause_TIMED_OUT, fmt.Sprintf("the request did not arrive whole (%.200v): retry the same id", err))
}

func malformed(err error) *api.Answer {
	if errors.Is(err, api.ErrTooManyParts) {
		return api.Refusal(api.Cause_TOO_LARGE, api.ErrTooManyParts.Error())
	}
	if errors.Is(err, api.ErrBatchTooLong) {
		return api.Refusal(api.Cause_TOO_LARGE, err.Error())
	}
	reason := err.Error()
	if len(reason) > maxReasonSize {
		reason = reason[:maxReasonSize] + "..."
	}
	return api.Refusal(api.Cause_MALFORMED, strings.ToValidUTF8(reason, "?"))
}

var errNoMemory = errors.New("this node has no room for another large request")

// countedBody counts a body against the node's buffers as it arrives, not as it is announced.
type countedBody struct {
	loan
	body io.Reader
}

func (b *countedBody) Read(p []byte) (int, error) {
	n, err := b.body.Read(p)
	if !b.take(n) {
		return n, errNoMemory
	}
	return n, err
}

func (b *countedBody) read() ([]byte, *api.Answer) {
	data, err := io.ReadAll(b)
	if err != nil {
		return nil, refuseBody(err)
	}
	return data, nil
}

// queryOf is a GET's source.
type queryOf string

func (q queryOf) read() ([]byte, *api.Answer) { return []byte(q), nil }
func (q queryOf) release() int                { return len(q) }

func decodeWrite(body []byte) (*api.Request, error) {
	t := newTranscoder(body)
	defer t.recycle()
	if t.read(ofWrites.shape) && t.atEnd() {
		if request, err := api.DecodeRequest(api.AppendWriteRequest(nil, t.out)); err == nil {
			return request, nil
		}
	}
	return decodeAnyWrite(body)
}

// decodeAnyWrite takes all that protobuf's JSON allows, and says what is wrong with the rest.
func decodeAnyWrite(text []byte) (*api.Request, error) {
	write := &api.WriteRequest{}
	err := decodeJSON(text, write, `{"client":…,"seq":…,"key":…,"ops":[…]}`)
	return &api.Request{Request: &api.Request_Write{Write: write}}, err
}

// decodeRecords also takes max_stale from the query, where the other reads have it.
func decodeRecords(query url.Values, body []byte, into *api.RecordsRequest) error {
	if err := decodeJSON(body, into, `{"keys":[…],"last":…}`); err != nil {
		return asLongBatch(err)
	}
	for _, maxStale := range query["max_stale"] {
		if into.MaxStale != "" {
			return errors.New("the request has max_stale more than once")
		}
		into.MaxStale = maxStale
	}
	query.Del("max_stale")
	return misplaced(query, into)
}

// misplaced refuses a query that names a field of a POST's body, as to drop it would answer another question. Other names may be a gateway's.
func misplaced(query url.Values, body proto.Message) error {
	fields := body.ProtoReflect().Descriptor().Fields()
	for name := range query {
		if fields.ByJSONName(name) != nil || fields.ByTextName(name) != nil {
			return fmt.Errorf("%s belongs in the body of a POST, not in its query", name)
		}
	}
	return nil
}

// asLongBatch is for a request whose parts are keys.
func asLongBatch(err error) error {
	if errors.Is(err, api.ErrTooManyParts) {
		return api.ErrBatchTooLong
	}
	return err
}

func decodeCancel(body []byte) (*api.Request, error) {
	id := &api.WriteID{}
	err := decodeJSON(body, id, `{"client":…,"seq":…,"key":…}`)
	return &api.Request{Request: &api.Request_Cancel{Cancel: id}}, err
}

func decodeLookUp(text []byte) (*api.Request, error) {
	cancel, err := decodeCancel(text)
	return &api.Request{Request: &api.Request_Outcome{Outcome: cancel.GetCancel()}}, err
}

// decodeJSON refuses unknown fields: a misspelt "max" must not become an add without a limit.
func decodeJSON(body []byte, into proto.Message, form string) error {
	if countParts(body) > api.MaxParts {
		return api.ErrTooManyParts
	}
	if err := protojson.Unmarshal(body, into); err != nil {
		detail := strings.TrimSpace(strings.TrimPrefix(err.Error(), "proto:"))
		return fmt.Errorf("the body must be JSON of the form %s: %s", form, detail)
	}
	// That decoder takes 4000e for 4000.
	if !json.Valid(body) {
		return fmt.Errorf("the body must be JSON of the form %s: it has a malformed number", form)
	}
	return nil
}

// countParts does for JSON what api.Screen does for protobuf. It counts the commas outside strings.
func countParts(body []byte) (parts int) {
	quoted := false
	for i := 0; i < len(body); i++ {
		switch c := body[i]; {
		case c == '"':
			quoted = !quoted
		case c == '\\':
			i++
		case c == ',' && !quoted:
			parts++
		}
	}
	return parts
}

func decodeOutcome(raw []byte) (*api.Request, error) {
	q := parseQuery(raw, "client", "seq", "key", "lineage")
	id := &api.WriteID{Client: q.Get("client"), Seq: q.number("seq"), Key: q.Get("key"), Lineage: q.Get("lineage")}
	return &api.Request{Request: &api.Request_Outcome{Outcome: id}}, q.err
}

func decodeRecord(raw []byte) (*api.Request, error) {
	q := parseQuery(raw, "key", "max_stale")
	record := &api.KeyRequest{Key: q.Get("key"), MaxStaleMillis: api.StaleMillis(q.duration("max_stale"))}
	return &api.Request{Request: &api.Request_Record{Record: record}}, q.err
}

func decodeRoute(raw []byte) (*api.Request, error) {
	q := parseQuery(raw, "key")
	return &api.Request{Request: &api.Request_Route{Route: &api.KeyRequest{Key: q.Get("key")}}}, q.err
}

func decodeHistory(raw []byte) (*api.Request, error) {
	q := parseQuery(raw, "key", "field", "from", "limit", "last", "wait", "cursor", "order", "max_stale")
	history := &api.HistoryRequest{
		Key:    q.Get("key"),
		Field:  q.Get("field"),
		From:   q.number("from"),
		Limit:  uint32(min(q.number("limit"), math.MaxUint32)),
		Last:   uint32(min(q.number("last"), math.MaxUint32)),
		Cursor: q.Get("cursor"),
		Order:  q.order(),

		MaxStaleMillis: api.StaleMillis(q.duration("max_stale")),
	}
	history.SetWait(q.duration("wait"))
	return &api.Request{Request: &api.Request_History{History: history}}, q.err
}

// query is a URL's parameters, and a fault that was found in them.
type query struct {
	url.Values
	err error
}

func parseQuery(raw []byte, known ...string) *query {
	values, err := url.ParseQuery(string(raw))
	if err != nil {
		return &query{err: fmt.Errorf("the query is not URL-encoded: %w", err)}
	}
	for name, given := range values {
		if !slices.Contains(known, name) {
			return &query{err: fmt.Errorf("the query may have %s, but not %q", strings.Join(known, ", "), name)}
		}
		if len(given) > 1 {
			return &query{err: fmt.Errorf("the query has %s more than once", name)}
		}
	}
	return &query{Values: values}
}

// number takes a parameter that is missing or empty for 0.
func (q *query) number(name string) uint64 {
	text := q.Get(name)
	if text == "" {
		return 0
	}
	value, err := strconv.ParseUint(text, 10, 64)
	if err != nil {
		q.err = fmt.Errorf("%s must be a whole number that is not negative and fits 64 bits, and is %q", name, text)
	}
	return value
}

// order takes a parameter that is missing or empty for the oldest first.
func (q *query) order() api.HistoryRequest_Order {
	text := q.Get("order")
	value, known := api.HistoryRequest_Order_value[strings.ToUpper(text)]
	if !known && text != "" {
		q.err = fmt.Errorf("order must be oldest or newest, and is %q", text)
	}
	return api.HistoryRequest_Order(value)
}

// duration takes a parameter that is missing or empty for 0.
func (q *query) duration(name string) time.Duration {
	text := q.Get(name)
	if text == "" {
		return 0
	}
	value, err := time.ParseDuration(text)
	if err != nil || value < 0 {
		q.err = fmt.Errorf("%s must be a time such as 10s or 500ms, and is %q", name, text)
	}
	return value
}
