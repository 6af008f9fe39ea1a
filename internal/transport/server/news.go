package server

import (
	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/engine/route"
)

// tellNews queues a notice for each change of owner that the stream has not been told, if its client has asked for those.
// It is called just before a reply, so the notices take no packet of their own, and an idle client costs nothing.
func (st *stream) tellNews() {
	if news := st.pass.news; news != nil && news.Count() != st.toldNews.Load() {
		st.sendNews(news)
	}
}

func (st *stream) sendNews(news *route.News) {
	const mostFrameSize = 32
	var room [route.Latest]route.Change
	changes, count := news.AppendSince(room[:0], st.toldNews.Load(), route.Latest)
	size := len(changes) * mostFrameSize
	if st.out.backedUp() || !st.out.buffered.hasRoom(int64(size)) {
		return
	}
	st.toldNews.Store(count)
	notice := &api.Response{Hint: new(api.Hint)}
	st.out.extend(size, func(frames []byte) []byte {
		for _, change := range changes {
			notice.Hint.Shard, notice.Hint.Node, notice.Hint.Term = change.Shard, uint32(change.Node), change.Term
			frames = api.AppendFrame(frames, notice)
		}
		return frames
	})
}
