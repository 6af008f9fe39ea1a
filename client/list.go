package client

import (
	"context"
	"errors"
	"io"
	"iter"
	"net/http"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
)

// maxListBody fits a page whose every byte takes six in JSON.
const maxListBody = 8 * api.MaxListSize

// ListOptions says which records to list. The zero value asks for all.
type ListOptions struct {
	// Prefix keeps to the keys that start with it, and After to those above it.
	Prefix, After string
	// PageSize is the most that one request brings: 1,000 unless it is set lower.
	PageSize int
}

// List yields records in the order of their keys' bytes, and fetches them a page at a time. An error ends it.
// Each page reflects every write that was acknowledged before it. Together they are no snapshot of one moment.
func (c *Client) List(ctx context.Context, options ListOptions) iter.Seq2[*api.KeyedRecord, error] {
	return func(yield func(*api.KeyedRecord, error) bool) {
		for options, more := options, true; more; more = options.After != "" {
			page, err := c.ListPage(ctx, options)
			if err != nil {
				yield(nil, err)
				return
			}
			for _, record := range page.Records {
				if !yield(record, nil) {
					return
				}
			}
			options.After = page.Next
		}
	}
}

// ListPage reads one page of List. Its Next is the following page's After. Only the last has none, and any may be short or empty.
func (c *Client) ListPage(ctx context.Context, options ListOptions) (page *api.RecordPage, _ error) {
	request := &api.ListRequest{Prefix: options.Prefix, After: options.After, Limit: api.MaxListRecords}
	if options.PageSize > 0 {
		request.Limit = uint32(min(options.PageSize, api.MaxListRecords))
	}
	if refusal := request.Check(); refusal != nil {
		return nil, refused(refusal)
	}
	source := c.driver.lists
	err := source.retry(ctx, func(token string) (err error) {
		page, err = source.askForList(ctx, request, token)
		return err
	})
	return page, err
}

func (s *pageSource) askForList(ctx context.Context, request *api.ListRequest, token string) (*api.RecordPage, error) {
	query := request.Query()
	response, done, err := s.send(ctx, http.MethodGet, api.RecordsPath+"?"+query, nil, token, 0)
	if err != nil {
		return nil, err
	}
	defer done()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxListBody))
	if err != nil {
		request.Limit = max(request.Limit/4, 1) // The link may be too slow for so many.
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		return nil, noPage(response, body, []byte(query), token)
	}
	page := new(api.RecordPage)
	if (protojson.UnmarshalOptions{DiscardUnknown: true}).Unmarshal(body, page) != nil || page.Now < api.MinSeq {
		return nil, errors.New("the answer is no page of records")
	}
	return page, nil
}
