package conformance

import (
	"bytes"
	"encoding/json"
	"net/http"
	"slices"
	"strconv"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
)

// item is a write, a cancel or a look-up, whether it comes alone, in a batch or on the stream.
type item struct {
	kind string
	// A cancel or a look-up has no operations.
	*api.WriteRequest
}

// isWrite leaves out an outbox's claims.
func (i item) isWrite() bool { return i.kind == "write" && !api.IsClaim(i.Key) }
func (i item) isClaim() bool { return i.kind == "write" && api.IsClaim(i.Key) }

// body is that of the item's own write, or of its cancel.
func (i item) body(withOps bool) []byte {
	write := i.CloneVT()
	if !withOps {
		write.After, write.Strict, write.Ops, write.With, write.Then = 0, false, nil, nil, nil
	}
	body, _ := protojson.Marshal(write)
	return body
}

// fate is what the way does to an item. The first three strike all that travel with it.
type fate struct {
	lost, garbled, unheard bool
	// refusal is given in a node's place.
	refusal *api.Answer
}

// decideFates has each item shown to decide, which may be called on several goroutines at once.
func (n *network) decideFates(decide func(item) fate) {
	n.change(func() { n.decide = decide })
}

// fatesOf returns what strikes a request as a whole, and each item's refusal, if it has one.
func (n *network) fatesOf(items []item, authorization string) (all fate, refusals []*api.Answer) {
	var decide func(item) fate
	n.change(func() { decide = n.decide })
	if slices.ContainsFunc(items, item.isWrite) && n.springs(leaving) {
		return fate{lost: true}, nil
	}
	for _, i := range items {
		var f fate
		if decide != nil {
			f = decide(i)
		}
		if i.kind == "write" && f == (fate{}) {
			n.mayCopy(i.body(true), authorization)
		}
		all = fate{lost: all.lost || f.lost, garbled: all.garbled || f.garbled, unheard: all.unheard || f.unheard}
		refusals = append(refusals, f.refusal)
	}
	return all, refusals
}

func idItem(kind string, id *api.WriteID) item {
	return item{kind, &api.WriteRequest{Client: id.Client, Seq: id.Seq, Key: id.Key, Lineage: id.Lineage}}
}

func itemsOfFrame(r *api.Request) []item {
	switch {
	case r.GetWrite() != nil:
		return []item{{"write", r.GetWrite()}}
	case r.GetCancel() != nil:
		return []item{idItem("cancel", r.GetCancel())}
	case r.GetOutcome() != nil:
		return []item{idItem("look", r.GetOutcome())}
	}
	return nil
}

// batchFields has the name of the list in each kind of batch.
var batchFields = map[string]string{"/v1/writes": "writes", "/v1/outcomes": "ids"}

var kindsOfPaths = map[string]string{"/v1/write": "write", "/v1/writes": "write", "/v1/cancel": "cancel", "/v1/outcomes": "look"}

func listOf(r *http.Request, body []byte) []json.RawMessage {
	var batch map[string][]json.RawMessage
	if field := batchFields[r.URL.Path]; field != "" {
		_ = json.Unmarshal(body, &batch) // A case may have garbled it.
		return batch[field]
	}
	return []json.RawMessage{body}
}

func itemsOfRequest(r *http.Request, body []byte) (items []item) {
	if query := r.URL.Query(); r.URL.Path == "/v1/outcome" {
		seq, _ := strconv.ParseUint(query.Get("seq"), 10, 64)
		return []item{idItem("look", &api.WriteID{Client: query.Get("client"), Seq: seq, Key: query.Get("key"), Lineage: query.Get("lineage")})}
	}
	if kind := kindsOfPaths[r.URL.Path]; kind != "" {
		for _, text := range listOf(r, body) {
			write := new(api.WriteRequest)
			_ = protojson.Unmarshal(text, write) // Then it is a write that no node takes.
			items = append(items, item{kind, write})
		}
	}
	return items
}

func garbleBody(body []byte) []byte { return bytes.ReplaceAll(body, []byte(`"key"`), []byte(`"kez"`)) }

// withoutRefused returns the batch that a node is to get.
func withoutRefused(r *http.Request, body []byte, refusals []*api.Answer) []byte {
	rest := []json.RawMessage{}
	for i, text := range listOf(r, body) {
		if refusals[i] == nil {
			rest = append(rest, text)
		}
	}
	body, _ = json.Marshal(map[string]any{batchFields[r.URL.Path]: rest})
	return body
}

// withRefused puts the refusals back among the node's answers.
func withRefused(response *http.Response, body []byte, refusals []*api.Answer) []byte {
	batch := new(api.AnswerBatch)
	if response.StatusCode != http.StatusOK || protojson.Unmarshal(body, batch) != nil {
		return body
	}
	for i, refusal := range refusals {
		if refusal != nil {
			batch.Answers = slices.Insert(batch.Answers, i, refusal)
		}
	}
	response.Header.Del("Content-Length")
	body, _ = protojson.Marshal(batch)
	return body
}

// refuseAlone is for an UNKNOWN, an EXPIRED or an APPLIED.
func refuseAlone(w http.ResponseWriter, i item, refusal *api.Answer) {
	body, _ := protojson.Marshal(refusal)
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set(api.ShardHeader, strconv.Itoa(int(api.ShardOf(i.Key, shards))))
	if refusal.Outcome == api.Outcome_EXPIRED {
		w.WriteHeader(http.StatusGone)
	} else if refusal.Outcome != api.Outcome_APPLIED {
		w.WriteHeader(http.StatusServiceUnavailable)
	}
	_, _ = w.Write(body)
}
