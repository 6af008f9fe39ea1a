package server

import (
	"io"
	"net/http"
)

const page = `<!doctype html>
<meta charset="utf-8">
<title>Waybill</title>
<h1>Waybill</h1>
<p>This is a node of a Waybill cluster. Any node answers for any key.
<pre>
POST /v1/write    {"client":…,"seq":…,"key":…,"ops":[…]}
POST /v1/cancel   {"client":…,"seq":…,"key":…}
GET  /v1/outcome?client=&amp;seq=&amp;key=
GET  /v1/record?key=
GET  /v1/history?key=&amp;field=&amp;from=&amp;limit=
GET  /v1/route?key=
GET  <a href="/v1/time">/v1/time</a>
GET  <a href="/readyz">/readyz</a>
GET  <a href="/metrics">/metrics</a>
</pre>
`

func servePage(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	io.WriteString(w, page)
}
