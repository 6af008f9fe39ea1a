package api

import _ "embed"

// OpenAPI describes the HTTP API. A test holds it to the schema and to real answers.
//
//go:embed openapi.yaml
var OpenAPI string
