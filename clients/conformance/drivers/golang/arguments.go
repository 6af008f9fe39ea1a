package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/parcelwise/waybill/client"
)

// errNoSuchValue is for an argument that a Go program can't give. Every other one reaches the library as it is.
var errNoSuchValue = errors.New("its type in Go has no such value")

// text keeps half of a surrogate pair as the three bytes that would encode it. encoding/json would mend it.
type text string

var escape = regexp.MustCompile(`(?i)\\ud[89ab]..\\ud[c-f]..|\\u....|\\.`)

func (t *text) UnmarshalJSON(data []byte) error {
	if data[0] != '"' {
		return fmt.Errorf("%s: %w", data, errNoSuchValue)
	}
	*t = text(escape.ReplaceAllStringFunc(string(data[1:len(data)-1]), func(escaped string) (plain string) {
		if code, _ := strconv.ParseUint(escaped[2:], 16, 16); code >= 0xd800 && code <= 0xdfff {
			return string([]byte{0xed, 0x80 | byte(code>>6)&0x3f, 0x80 | byte(code)&0x3f})
		}
		_ = json.Unmarshal([]byte(`"`+escaped+`"`), &plain) // The whole line has been checked.
		return plain
	}))
	return nil
}

// number comes as a number or as a string.
type number int64

func (n *number) UnmarshalJSON(data []byte) error {
	parsed, err := strconv.ParseInt(strings.Trim(string(data), `"`), 10, 64)
	if err != nil {
		return fmt.Errorf("%s: %w", data, errNoSuchValue)
	}
	*n = number(parsed)
	return nil
}

// op is made by the library's own functions.
type op struct{ made client.Op }

func (o *op) UnmarshalJSON(data []byte) error {
	var kinds map[string]struct {
		Field, Event, From, To text
		Amount, Before         number
		Min, Max               *number
		Seconds                number `json:"ttl_seconds"`
	}
	if err := json.Unmarshal(data, &kinds); err != nil {
		return err
	}
	for kind, a := range kinds {
		switch field := string(a.Field); {
		case a.Before < 0 || a.Seconds > math.MaxInt64/number(time.Second):
			return errNoSuchValue
		case kind == "add" && a.Min != nil && a.Max != nil:
			o.made = client.AddWithin(field, int64(a.Amount), int64(*a.Min), int64(*a.Max))
		case kind == "add":
			o.made = client.Add(field, int64(a.Amount))
		case kind == "append":
			o.made = client.Append(field, string(a.Event))
		case kind == "move":
			o.made = client.Move(field, string(a.From), string(a.To))
		case kind == "set":
			o.made = client.Set(field, string(a.To))
		case kind == "delete":
			o.made = client.Delete(field)
		case kind == "trim":
			o.made = client.Trim(field, uint64(a.Before))
		case kind == "expire" && a.Seconds == 0:
			o.made = client.KeepForever()
		case kind == "expire":
			o.made = client.ExpireAfter(time.Duration(a.Seconds) * time.Second)
		}
	}
	return nil
}

type ops []op

func (o ops) list() (list []client.Op) {
	for _, op := range o {
		list = append(list, op.made)
	}
	return list
}
