package server

import (
	"net/http"

	"github.com/parcelwise/waybill/api"
)

// echoRequest has each answer name its request. Nothing else does over HTTP/1.1, so one that a proxy repeats would pass for the next one's.
func echoRequest(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if tag := r.Header.Get(api.RequestHeader); tag != "" {
			w.Header().Set(api.RequestHeader, tag)
		}
		next.ServeHTTP(w, r)
	})
}
