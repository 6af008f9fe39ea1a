package server

import (
	"io"
	"net/http"

	"github.com/parcelwise/waybill/api"
)

const openAPIPath = "/v1/openapi.yaml"

func serveOpenAPI(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/yaml")
	io.WriteString(w, api.OpenAPI)
}
