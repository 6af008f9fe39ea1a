package server

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/cluster"
)

// A retired cluster's addresses may lead to a restored one by now, which only a new connection would show.
// So its nodes send clients away: NOT_SERVING has them try elsewhere, and no stream or connection of gRPC stays open.

func (s *Server) retired() bool { return s.backend.Ready() == cluster.ErrRetired }

func retiredRefusal() *api.Answer {
	return api.Refusal(api.Cause_NOT_SERVING, cluster.ErrRetired.Error())
}

// sendAway refuses the stream's further requests. It ends once those that it has open are answered.
func (st *stream) sendAway() { st.lapsed.CompareAndSwap(nil, retiredRefusal()) }
