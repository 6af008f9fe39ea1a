// Package console is the page at GET /. It holds no data, so anyone may load
// it: its script asks the same API as any client, with the operator's token.
package console

import (
	"crypto/sha256"
	"embed"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"strings"
)

//go:embed page
var files embed.FS

// scripts are joined in this order, into one scope.
var scripts = []string{"dom.js", "api.js", "traffic.js", "chart.js", "nodes.js", "shards.js", "diagnosis.js", "dispute.js", "main.js"}

// Handler serves the console as one document, so that no other path need be open to strangers.
func Handler() http.Handler {
	style, script := read("style.css"), read(scripts...)
	page := strings.NewReplacer("/* style */", style, "/* script */", script).Replace(read("index.html"))
	// Keys and events come from anyone with a scanner. The script only ever
	// sets them as text, and this makes the browser hold it to that.
	policy := fmt.Sprintf("default-src 'none'; style-src %s; script-src %s; connect-src 'self'; img-src data:; "+
		"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'",
		hashSource(style), hashSource(script))

	return http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		header := w.Header()
		header.Set("Content-Type", "text/html; charset=utf-8")
		header.Set("Content-Security-Policy", policy)
		header.Set("X-Content-Type-Options", "nosniff")
		header.Set("Referrer-Policy", "no-referrer")
		header.Set("Cache-Control", "no-cache")
		_, _ = io.WriteString(w, page) // The browser has gone.
	})
}

func read(names ...string) string {
	var all strings.Builder
	for _, name := range names {
		content, err := files.ReadFile("page/" + name)
		if err != nil {
			panic(err)
		}
		all.Write(content)
	}
	return all.String()
}

func hashSource(text string) string {
	sum := sha256.Sum256([]byte(text))
	return "'sha256-" + base64.StdEncoding.EncodeToString(sum[:]) + "'"
}
