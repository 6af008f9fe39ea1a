package api

import (
	"cmp"
	"net/url"
	"strconv"
	"unicode/utf8"
)

const (
	// RecordsPath takes a ListRequest as the query of a GET.
	RecordsPath = "/v1/records"

	DefaultListRecords, MaxListRecords = 100, 1000
	// MaxListSize ends a page of records early. It counts their keys, and their fields as protobuf.
	MaxListSize = 1 << 20
)

// Check returns an INVALID answer if r is malformed, and nil otherwise.
func (r *ListRequest) Check() *Answer {
	var c checker
	switch {
	case max(len(r.Prefix), len(r.After)) > MaxKeySize:
		c.refuse(Cause_TOO_LARGE, "the limit is %d bytes for prefix and for after", MaxKeySize)
	case !utf8.ValidString(r.Prefix) || !utf8.ValidString(r.After):
		c.refuse(Cause_MALFORMED, "prefix and after must be UTF-8")
	}
	return c.refusal
}

// Records returns how many the page may have.
func (r *ListRequest) Records() int {
	return int(min(cmp.Or(r.Limit, DefaultListRecords), MaxListRecords))
}

// Query returns r as a URL has it.
func (r *ListRequest) Query() string {
	return url.Values{"prefix": {r.Prefix}, "after": {r.After}, "limit": {strconv.Itoa(r.Records())}}.Encode()
}
