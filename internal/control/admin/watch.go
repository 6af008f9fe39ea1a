package admin

import (
	"cmp"
	"context"
	"net/http"
	"slices"
	"strconv"
	"time"

	"github.com/parcelwise/waybill/internal/control/catalog"
	"github.com/parcelwise/waybill/internal/control/survey"
)

// Any node answers a look, from its own map and the peers that it reaches. One that is cut off, or has just
// started, may not have the edit that an operation waits for, or may never see it carried out.

var errLags = refuse(http.StatusServiceUnavailable, "the node that was asked does not have the latest map yet")

// revisionIn returns the one that a request asks for, or 0.
func revisionIn(r *http.Request) (uint64, error) {
	return strconv.ParseUint(cmp.Or(r.FormValue("revision"), "0"), 10, 64)
}

// lookSince is look, unless the node's map is older than the revision that the request asks for.
func (h *handler) lookSince(r *http.Request) (*catalog.State, *survey.Survey, error) {
	revision, err := revisionIn(r)
	if err != nil {
		return nil, nil, refuse(http.StatusBadRequest, "bad revision: %v", err)
	}
	if h.catalog.State().Revision < revision {
		return nil, nil, errLags
	}
	state, seen := h.look()
	return state, seen, nil
}

// secondOpinionAfter is how long one node may show no progress before the next is asked.
const secondOpinionAfter = 3 * time.Second

// watch gets path until judge is done. It stays with a node for as long as that shows progress.
func watch[T any](ctx context.Context, c *Client, path string, judge func(T) (progress string, done bool, err error)) error {
	addrs, last, since := c.addrs(), "", time.Now()
	return c.await(ctx, func() (string, bool, error) {
		var answer T
		asked, err := c.callAny(ctx, addrs, "GET", path, nil, &answer)
		if err != nil {
			return "", false, err
		}
		progress, done, err := judge(answer)
		if progress != last {
			last, since = progress, time.Now()
		}
		if err != nil || time.Since(since) > secondOpinionAfter {
			asked, since = asked+1, time.Now()
		}
		addrs = startAt(addrs, asked)
		return progress, done, err
	})
}

func startAt(addrs []string, i int) []string { return slices.Concat(addrs[i:], addrs[:i]) }
