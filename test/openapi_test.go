package test

import (
	"bytes"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/getkin/kin-openapi/openapi3"
	"github.com/getkin/kin-openapi/openapi3filter"
	"github.com/getkin/kin-openapi/routers"
	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/auth/token"
	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

func loadOpenAPI(t *testing.T, text []byte) *openapi3.T {
	description, err := openapi3.NewLoader().LoadFromData(text)
	require.NoError(t, err)
	require.NoError(t, description.Validate(t.Context()))
	return description
}

func TestOpenAPIHasTheFieldsAndValuesOfTheSchema(t *testing.T) {
	const mend = "api/openapi.yaml and api/waybill.proto differ on %s"
	for name, schema := range loadOpenAPI(t, []byte(api.OpenAPI)).Components.Schemas {
		var want []string
		if schema.Value.Type.Is("object") {
			fields := findNamed(t, api.File_waybill_proto.Messages(), name).Fields()
			for i := range fields.Len() {
				want = append(want, fields.Get(i).JSONName())
			}
			require.ElementsMatch(t, want, slices.Collect(maps.Keys(schema.Value.Properties)), mend, name)
		} else if schema.Value.Enum != nil {
			values := findNamed(t, api.File_waybill_proto.Enums(), name).Values()
			for i := 1; i < values.Len(); i++ { // The zero value is left out.
				want = append(want, string(values.Get(i).Name()))
			}
			require.ElementsMatch(t, want, schema.Value.Enum, mend, name)
		}
	}
}

func findNamed[Name ~string, Descriptor any](t *testing.T, list interface{ ByName(Name) Descriptor }, name string) Descriptor {
	found := list.ByName(Name(name))
	require.NotNil(t, found, "api/waybill.proto has no %s", name)
	return found
}

// describedAPI holds a node's answers to the description that it serves.
type describedAPI struct {
	t           *testing.T
	client      *http.Client
	url, token  string
	description *openapi3.T
	served      map[string]bool // the paths that have given 200
}

func (d *describedAPI) send(target, body string) (*http.Request, *http.Response, []byte) {
	method := http.MethodGet
	if body != "" {
		method = http.MethodPost
	}
	request, err := http.NewRequestWithContext(d.t.Context(), method, d.url+target, strings.NewReader(body))
	require.NoError(d.t, err)
	request.Header.Set("Content-Type", "application/json")
	request.Header.Set("Authorization", "Bearer "+d.token)
	response, err := d.client.Do(request)
	require.NoError(d.t, err)
	defer response.Body.Close()
	answer, err := io.ReadAll(response.Body)
	require.NoError(d.t, err)
	request.Body = io.NopCloser(strings.NewReader(body))
	return request, response, answer
}

// expect sends a request until it gets a status other than an unwanted 503.
func (d *describedAPI) expect(status int, target, body string) []byte {
	d.t.Helper()
	request, response, answer := d.send(target, body)
	for deadline := time.Now().Add(patience); response.StatusCode == 503 && status != 503 && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
		request, response, answer = d.send(target, body)
	}
	require.Equal(d.t, status, response.StatusCode, "%s: %s", target, answer)
	d.served[request.URL.Path] = d.served[request.URL.Path] || status == http.StatusOK

	item := d.description.Paths.Value(request.URL.Path)
	route := &routers.Route{Spec: d.description, PathItem: item, Operation: item.GetOperation(request.Method)}
	options := &openapi3filter.Options{IncludeResponseStatus: true, AuthenticationFunc: openapi3filter.NoopAuthenticationFunc}
	input := &openapi3filter.RequestValidationInput{Request: request, Route: route, Options: options}
	malformed := status == http.StatusBadRequest || status == http.StatusRequestEntityTooLarge
	err := openapi3filter.ValidateRequest(d.t.Context(), input)
	require.Equal(d.t, malformed, err != nil, "the node and the description disagree on %s %s: %v", target, body, err)
	require.NoError(d.t, openapi3filter.ValidateResponse(d.t.Context(), &openapi3filter.ResponseValidationInput{
		RequestValidationInput: input, Options: options,
		Status: status, Header: response.Header, Body: io.NopCloser(bytes.NewReader(answer)),
	}))
	return answer
}

func TestOpenAPIDescribesRealAnswers(t *testing.T) {
	c := start(t, devcluster.Config{Nodes: 1, Secure: true})
	d := &describedAPI{t: t, url: c.Nodes()[0].URL(), served: map[string]bool{}}
	d.client = &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLS()}, Timeout: patience}
	var err error
	d.token, err = c.Token("a", token.Write, 1)
	require.NoError(t, err)
	_, _, text := d.send("/v1/openapi.yaml", "")
	d.description = loadOpenAPI(t, text)

	var now uint64
	_, err = fmt.Sscanf(string(d.expect(200, "/v1/time", "")), `{"now":"%d"`, &now)
	require.NoError(t, err)
	longAgo, ahead := now-uint64((30*24*time.Hour).Microseconds()), now+uint64(time.Hour.Microseconds())
	id := func(client string, seq uint64) string {
		return fmt.Sprintf(`{"client":%q,"seq":"%d","key":"k"}`, client, seq)
	}
	write := func(id, ops string) string { return strings.TrimSuffix(id, "}") + `,"ops":[` + ops + `]}` }
	outcome := func(seq uint64) string { return fmt.Sprintf("/v1/outcome?client=a&key=k&seq=%d", seq) }
	const event = `{"append":{"field":"history","event":"signed"}}`
	const ops = `{"move":{"field":"state","to":"delivered"}},{"add":{"field":"cents","amount":"-40","min":"-50"}},` + event + "," + event

	d.expect(404, "/v1/record?key=k", "")
	d.expect(404, "/v1/history?key=k&field=history", "")
	d.expect(200, "/v1/write", write(id("a", now), ops))
	d.expect(422, "/v1/write", write(id("a", now), event))
	d.expect(409, "/v1/write", write(id("a", now+1), ops))
	d.expect(410, "/v1/write", write(id("a", longAgo), ops))
	d.expect(503, "/v1/write", write(id("a", ahead), ops))
	d.expect(403, "/v1/write", write(id("b", now), ops))
	d.expect(400, "/v1/write", write(id("a", now), `{"add":{"field":"cents","maximum":"5"}}`))
	d.expect(413, "/v1/write", write(id("a", now), strings.Repeat(event+",", api.MaxOps)+event))
	d.expect(200, "/v1/writes", `{"writes":[`+write(id("a", now), ops)+","+write(id("a", now), event)+","+write(id("a", longAgo), ops)+`]}`)
	d.expect(400, "/v1/writes", `{"write":[]}`)
	d.expect(413, "/v1/writes", `{"writes":[`+strings.Repeat(write(id("a", now), ops)+",", api.MaxBatch)+write(id("a", now), ops)+`]}`)
	d.expect(200, "/v1/outcomes", `{"ids":[`+id("a", now)+","+id("b", now)+`]}`)
	d.expect(200, "/v1/records", `{"keys":["k","none"],"last":1}`)
	d.expect(400, "/v1/records", `{"keys":[""]}`)
	d.expect(200, "/v1/records?prefix=k&after=&limit=1", "")
	d.expect(400, "/v1/records?limit=all", "")
	d.expect(200, "/v1/cancel", id("a", now))
	d.expect(409, "/v1/cancel", id("a", now+2))
	d.expect(410, "/v1/cancel", id("a", longAgo))
	d.expect(200, outcome(now), "")
	d.expect(409, outcome(now+2), "")
	d.expect(503, outcome(now+3), "")
	d.expect(410, outcome(longAgo), "")
	d.expect(200, "/v1/record?key=k", "")
	d.expect(400, "/v1/record", "")
	d.expect(413, "/v1/route?key="+strings.Repeat("k", api.MaxKeySize+1), "")
	d.expect(200, "/v1/history?key=k&field=history&from=1&limit=1", "")
	d.expect(200, "/v1/route?key=k", "")
	d.expect(200, "/v1/changes", `{"from":"RECORDS"}`)
	d.expect(400, "/v1/changes", `{"since":"0"}`)
	d.token = ""
	d.expect(401, "/v1/write", write(id("a", now), ops))
	d.expect(401, "/v1/time", "")
	d.expect(200, "/readyz", "")
	d.expect(200, "/livez", "")
	for path := range d.description.Paths.Map() {
		require.True(t, d.served[path], "%s is described, and was not tried", path)
	}
}
