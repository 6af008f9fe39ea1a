package machine

import (
	"bytes"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

const transcripts = "../../../../clients/conformance/transcripts"

var rewrite = flag.Bool("rewrite", false, "write the transcripts anew")

func TestTheMachineFollowsTheTranscripts(t *testing.T) {
	paths, _ := filepath.Glob(filepath.Join(transcripts, "*.jsonl"))
	if len(paths) == 0 {
		t.Fatal("there are no transcripts")
	}
	for _, path := range paths {
		text, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		var life *transcript
		for i, line := range strings.Split(strings.TrimSpace(string(text)), "\n") {
			var o opening
			var e event
			if err := json.Unmarshal([]byte(line), &e); err != nil {
				t.Fatal(err)
			}
			if e.Event == "open" && json.Unmarshal([]byte(line), &o) == nil {
				life = newTranscript(o.Config, o.Tags, o.Writes)
			} else if got, _ := json.Marshal(life.do(e)); string(got) != line {
				t.Fatalf("%s:%d has\n%s\nand the machine gives\n%s", filepath.Base(path), i+1, line, got)
			}
		}
	}
}

// saveTranscript does so only if it is asked to.
func saveTranscript(t *testing.T, name string, lives []*transcript) {
	if !*rewrite {
		return
	}
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	for _, life := range lives {
		_ = encoder.Encode(life.opening)
		for _, e := range life.events {
			_ = encoder.Encode(e)
		}
	}
	if err := os.WriteFile(filepath.Join(transcripts, name+".jsonl"), text.Bytes(), 0o666); err != nil {
		t.Fatal(err)
	}
}

// TestRewriteRandomTranscripts keeps each short opening of the random test that takes a kind of step which none before it has.
func TestRewriteRandomTranscripts(t *testing.T) {
	if !*rewrite {
		t.Skip("needs -rewrite")
	}
	seen := map[string]bool{}
	var kept []*transcript
	for _, most := range []int{16, 24, 36} {
		for seed := range uint64(1000) {
			for _, mix := range mixes {
				for _, life := range play(t, seed, mix).lives {
					count := len(seen)
					if len(life.events) <= most {
						life.noteKinds(seen)
					}
					if len(seen) > count {
						kept = append(kept, life)
					}
				}
			}
		}
	}
	saveTranscript(t, "random", kept)
}

func (t *transcript) noteKinds(seen map[string]bool) {
	kinds, cause := map[int64]string{}, ""
	for _, e := range t.events {
		switch {
		case e.Event == "answered" && e.Reply != nil && e.Reply.Refusal != nil:
			cause = kinds[e.ID] + " refused " + e.Reply.Refusal.Cause
		case e.Event == "answered" && e.Reply != nil && len(e.Reply.Answers) > 0:
			cause = kinds[e.ID] + e.Reply.Answers[0].Outcome + e.Reply.Answers[0].Cause
		case e.Event != "step":
			cause = fmt.Sprint(e.Event, kinds[e.ID], e.Wait, e.Reply == nil)
		default:
			seen[cause] = true
			for _, call := range e.Output.Calls {
				kinds[call.ID] = call.Kind
			}
			for _, save := range e.Output.Saves {
				if save.Result != nil {
					seen[fmt.Sprint(cause, save.Result.Outcome, save.Result.Cause, save.Result.Reason)] = true
				} else {
					seen[fmt.Sprint(cause, save.Void, save.Seq == 0, save.Lineage == "", save.With == nil)] = true
				}
			}
		}
	}
}

// opening is the line that starts a machine.
type opening struct {
	Event  string  `json:"event"`
	About  string  `json:"about,omitempty"`
	Config Config  `json:"config"`
	Tags   string  `json:"tags"`
	Writes []Write `json:"writes,omitempty"`
}

// event is any other line.
type event struct {
	Event   string   `json:"event"`
	Now     int64    `json:"now,omitempty"`
	Number  int64    `json:"number,omitempty"`
	Key     string   `json:"key,omitempty"`
	With    []string `json:"with,omitempty"`
	Size    int64    `json:"size,omitempty"`
	Issued  int64    `json:"issued,omitempty"`
	Expires int64    `json:"expires,omitempty"`
	ID      int64    `json:"id,omitempty"`
	Reply   *Reply   `json:"reply,omitempty"`
	Wait    bool     `json:"wait,omitempty"`
	Output  *Output  `json:"output,omitempty"`
}

// transcript is a machine that notes all that it is told, and all that it says.
type transcript struct {
	machine *Machine
	opening opening
	events  []event
}

func newTranscript(config Config, tags string, writes []Write) *transcript {
	count := 0
	config.Tag = func() string {
		count++
		return fmt.Sprint(tags, count)
	}
	return &transcript{machine: New(config, writes), opening: opening{Event: "open", Config: config, Tags: tags, Writes: writes}}
}

// do returns e with what the machine made of it.
func (t *transcript) do(e event) event {
	switch m := t.machine; e.Event {
	case "shouldWait":
		e.Wait = m.ShouldWait(e.Now, e.Key)
	case "put":
		m.Put(e.Now, e.Number, e.Key, e.With, e.Size)
	case "token":
		m.Token(e.Issued, e.Expires)
	case "answered":
		m.Answered(e.Now, e.ID, e.Reply)
	case "step":
		e.Output = new(m.Step(e.Now))
	case "unsaved":
		m.Unsaved()
	}
	t.events = append(t.events, e)
	return e
}

func (t *transcript) shouldWait(now int64, key string) bool {
	return t.do(event{Event: "shouldWait", Now: now, Key: key}).Wait
}

func (t *transcript) put(now, number int64, key string, with []string, size int64) {
	t.do(event{Event: "put", Now: now, Number: number, Key: key, With: with, Size: size})
}

func (t *transcript) token(issued, expires int64) {
	t.do(event{Event: "token", Issued: issued, Expires: expires})
}

func (t *transcript) answered(now, id int64, r *Reply) {
	t.do(event{Event: "answered", Now: now, ID: id, Reply: r})
}

func (t *transcript) step(now int64) Output { return *t.do(event{Event: "step", Now: now}).Output }

func (t *transcript) unsaved() { t.do(event{Event: "unsaved"}) }
