package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/api"
)

const (
	// A page is of no use until all of it has come, and the caller may not wait long. So pages start at firstPageSize, and grow while they
	// come quickly. After a slow one, they are asked to be smaller, down to leastPageSize.
	firstPageSize, leastPageSize = 64 << 10, 16 << 10
	// maxPageSize bounds what is read.
	maxPageSize = 2 * api.MaxChangesSize
)

// askForChanges returns the page without its changes, and all of it encoded. It fits carried to how quickly that came.
func (s *pageSource) askForChanges(ctx context.Context, request *api.ChangesRequest, token string, carried *int) (*api.ChangePage, []byte, error) {
	sent := api.AppendMessage(nil, request)
	response, done, err := s.send(ctx, http.MethodPost, api.ChangesPath, sent, token, request.Wait())
	if err != nil {
		return nil, nil, err
	}
	defer done()
	began := time.Now()
	body := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), maxPageSize)+bytes.MinRead))
	_, err = body.ReadFrom(io.LimitReader(response.Body, maxPageSize))
	if took := time.Since(began); took > pageTime/3 {
		*carried = max(request.Size()/4, leastPageSize)
	} else if took < quickPage {
		*carried = min(max(*carried, pageStep*body.Len()), api.MaxChangesSize)
	}
	if err != nil {
		return nil, nil, err
	}
	if response.StatusCode == http.StatusOK && response.Header.Get("Content-Type") == api.ProtobufType {
		page, err := withoutChanges(body.Bytes())
		return page, body.Bytes(), err
	}
	return nil, nil, noPage(response, body.Bytes(), sent, token)
}

// withoutChanges decodes only the rest of a page, so that the next can be asked for at once.
func withoutChanges(body []byte) (*api.ChangePage, error) {
	const changesField = 1
	var rest []byte
	for len(body) > 0 {
		field, _, size := protowire.ConsumeField(body)
		if size < 0 {
			return nil, protowire.ParseError(size)
		}
		if field != changesField {
			rest = append(rest, body[:size]...)
		}
		body = body[size:]
	}
	page := new(api.ChangePage)
	if err := page.UnmarshalVT(rest); err != nil || page.Cursor == "" {
		return nil, errors.Join(errors.New("the answer is no page of changes"), err)
	}
	return page, nil
}
