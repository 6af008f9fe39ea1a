package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
	"github.com/parcelwise/waybill/internal/model/call"
)

// RefusedPath is where RefusedFollowUps expects to be mounted.
const RefusedPath = Prefix + "refused/"

// shardsAtOnce is how many others a shard can deal with, well within a call's time.
const shardsAtOnce = 500

// RefusedFollowUps serves each shard's list of the follow-ups that could not apply, from the shard's owner.
func RefusedFollowUps(submit func(...*call.Call), ready func() error) http.Handler {
	serve := func(w http.ResponseWriter, r *http.Request) {
		var page json.RawMessage
		request, err := refusedRequest(r)
		if err == nil && ready() == cluster.ErrRetired { // A 503 would be waited out.
			err = refuse(http.StatusConflict, "%v, and its shards answer nobody: ask the cluster that was restored from it", cluster.ErrRetired)
		}
		if err == nil {
			page, err = askOwner(r.Context(), submit, request)
		}
		Respond(w, page, err)
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET "+RefusedPath+"{shard}", serve)
	mux.HandleFunc("DELETE "+RefusedPath+"{shard}", serve)
	mux.HandleFunc("POST "+RefusedPath+"{shard}/reconcile", serve)
	return mux
}

func refusedRequest(r *http.Request) (*api.RefusedRequest, error) {
	shard, err := strconv.ParseUint(r.PathValue("shard"), 10, 32)
	if err != nil {
		return nil, refuse(http.StatusNotFound, "there is no shard %q", r.PathValue("shard"))
	}
	request := &api.RefusedRequest{Shard: uint32(shard)}
	if r.Method == http.MethodPost {
		if err := json.NewDecoder(io.LimitReader(r.Body, api.MaxPageSize)).Decode(&request.Reconcile); err != nil || len(request.Reconcile) == 0 {
			return nil, refuse(http.StatusBadRequest, "the body must be a list of shards")
		}
	} else if r.Method == http.MethodDelete {
		if request.ClearThrough, err = strconv.ParseUint(r.FormValue("through"), 10, 64); err != nil || request.ClearThrough == 0 {
			return nil, refuse(http.StatusBadRequest, "through must be the last position to clear")
		}
	} else if gone := r.FormValue("gone"); gone != "" {
		if err := json.Unmarshal([]byte(gone), &request.Gone); err != nil || len(request.Gone) > shardsAtOnce {
			return nil, refuse(http.StatusBadRequest, "gone must be a list of up to %d shards", shardsAtOnce)
		}
	} else if request.From, err = strconv.ParseUint(cmp.Or(r.FormValue("from"), "0"), 10, 64); err != nil {
		return nil, refuse(http.StatusBadRequest, "from must be a position")
	}
	return request, nil
}

type replies chan *api.Response

func (r replies) Reply(response *api.Response) { r <- response }

func askOwner(ctx context.Context, submit func(...*call.Call), request *api.RefusedRequest) (json.RawMessage, error) {
	reply := make(replies, 1)
	submit(call.New(&api.Request{Request: &api.Request_Refused{Refused: request}}, reply))
	select {
	case <-ctx.Done():
		return nil, ctx.Err()
	case response := <-reply:
		switch answer := response.GetAnswer(); {
		case answer == nil:
			return protojson.Marshal(response.GetRefused())
		case answer.Outcome == api.Outcome_INVALID:
			return nil, refuse(http.StatusNotFound, "%s", answer.Reason)
		default:
			return nil, refuse(http.StatusServiceUnavailable, "%s", answer.Reason)
		}
	}
}

// Refused lists what a shard has refused or lost of follow-ups, and nobody has cleared.
// Used is false if the shard has never had to do with any.
func (c *Client) Refused(ctx context.Context, shard int) (list []*api.RefusedFollowUp, used bool, _ error) {
	for from := uint64(1); from != 0; {
		page, err := c.refusedPage(ctx, shard, fmt.Sprintf("from=%d", from))
		if err != nil {
			return nil, false, err
		}
		list, used, from = append(list, page.Refused...), page.Used, page.Next
	}
	return list, used, nil
}

// AllRefused asks every shard but the excepted, as the counts in a survey leave out those that are changing owners. Its results are by shard.
func (c *Client) AllRefused(ctx context.Context, shards int, except ...int) (lists [][]*api.RefusedFollowUp, used []bool, _ error) {
	lists, used = make([][]*api.RefusedFollowUp, shards), make([]bool, shards)
	return lists, used, c.eachShard(ctx, shards, func(ctx context.Context, c *Client, shard int) (err error) {
		if !slices.Contains(except, shard) {
			lists[shard], used[shard], err = c.Refused(ctx, shard)
		}
		return err
	})
}

// Orphans returns, by shard, the follow-ups that were done for the shards that are gone. It does not ask the excepted.
func (c *Client) Orphans(ctx context.Context, shards int, gone, except []int) ([][]*api.RefusedFollowUp, error) {
	lists := make([][]*api.RefusedFollowUp, shards)
	return lists, c.eachShard(ctx, shards, func(ctx context.Context, c *Client, shard int) error {
		if slices.Contains(except, shard) {
			return nil
		}
		for some := range slices.Chunk(gone, shardsAtOnce) {
			list, _ := json.Marshal(some) // Numbers can't fail.
			page, err := c.refusedPage(ctx, shard, "gone="+url.QueryEscape(string(list)))
			if err != nil {
				return err
			}
			lists[shard] = append(lists[shard], page.Refused...)
		}
		return nil
	})
}

func (c *Client) refusedPage(ctx context.Context, shard int, query string) (*api.RefusedPage, error) {
	var text json.RawMessage
	if err := c.submit(ctx, "GET", fmt.Sprintf("refused/%d?%s", shard, query), nil, &text); err != nil {
		return nil, err
	}
	page := new(api.RefusedPage)
	return page, protojson.Unmarshal(text, page)
}

// Reconcile returns once these pairs of shards have listed all the follow-ups that a forced recovery has cost them.
func (c *Client) Reconcile(ctx context.Context, shards int, wanted func(source, target int) bool) error {
	return c.eachShard(ctx, shards, func(ctx context.Context, c *Client, source int) error {
		var targets []int
		for target := range shards {
			if wanted(source, target) {
				targets = append(targets, target)
			}
		}
		for some := range slices.Chunk(targets, shardsAtOnce) {
			if err := c.submit(ctx, "POST", fmt.Sprintf("refused/%d/reconcile", source), some, new(struct{})); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *Client) eachShard(ctx context.Context, shards int, ask func(context.Context, *Client, int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(8)
	quiet := *c
	quiet.Progress = nil
	for shard := range shards {
		group.Go(func() error {
			if err := ask(ctx, &quiet, shard); err != nil {
				return fmt.Errorf("shard %d: %w", shard, err)
			}
			return nil
		})
	}
	return group.Wait()
}

// ClearRefused drops a shard's refused follow-ups up to a position, for good.
func (c *Client) ClearRefused(ctx context.Context, shard int, through uint64) error {
	return c.submit(ctx, "DELETE", fmt.Sprintf("refused/%d?through=%d", shard, through), nil, new(struct{}))
}
