package server

import (
	"errors"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A retired cluster's addresses may lead to a restored one by now, which only a new connection would show.
// So its nodes send clients away: NOT_SERVING has them try elsewhere, and no stream or connection of gRPC stays open.
// A node that has halted does the same, as others may serve.

var errHalted = errors.New("this node has halted: its /readyz says why")

// shut returns why clients are sent away, or nil.
func (s *Server) shut() error {
	switch {
	case s.backend.Ready() == cluster.ErrRetired:
		return cluster.ErrRetired
	case s.halted != nil && s.halted():
		return errHalted
	}
	return nil
}

func shutRefusal(why error) *api.Answer { return api.Refusal(api.Cause_NOT_SERVING, why.Error()) }

// sendAway refuses the stream's further requests. It ends once those that it has open are answered.
func (st *stream) sendAway(why error) { st.lapsed.CompareAndSwap(nil, shutRefusal(why)) }
