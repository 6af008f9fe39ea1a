package conformance

import (
	"bytes"
	"errors"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/parcelwise/waybill/internal/verify/devcluster"
)

// examples has the file for the code in each library's README, and how to run it where the library is installed.
var examples = map[string]struct{ file, run string }{
	"python":     {"collect.py", "env PYTHONPATH=site /usr/bin/python3"},
	"typescript": {"collect.mjs", "node"},
	"java":       {"Collect.java", "java -cp " + jars + ":waybill.jar"},
}

// TestReadmes kills each example as its write's answer is on the way, and runs it again.
func TestReadmes(t *testing.T) {
	for language, example := range examples {
		if !strings.Contains(*languages, language) {
			continue
		}
		t.Run(language, func(t *testing.T) {
			t.Parallel()
			cluster, err := devcluster.Start(t.Context(), devcluster.Config{Dir: t.TempDir(), Binary: binary, Nodes: 1})
			require.NoError(t, err)
			defer cluster.Close()
			node := cluster.Nodes()[0].URL()
			victims := make(chan *os.Process, 1)
			proxy := httptest.NewServer(killingProxy(t, node, victims))
			defer proxy.Close()

			page, err := os.ReadFile(filepath.Join("..", language, "README.md"))
			require.NoError(t, err)
			code := regexp.MustCompile("(?s)```\\w+\n(.*?)```").FindStringSubmatch(string(page))[1]
			code = strings.Replace(code, "http://localhost:7400", proxy.URL, 1)
			dir, _ := install(t, language)
			require.NoError(t, os.WriteFile(filepath.Join(dir, example.file), []byte(code), 0o644))

			script := "exec " + example.run + " " + example.file
			first := exec.CommandContext(t.Context(), "bash", "-c", script)
			first.Dir, first.Stderr = dir, t.Output()
			require.NoError(t, first.Start())
			victims <- first.Process
			close(victims)
			require.ErrorContains(t, first.Wait(), "killed")

			require.Contains(t, shell(t, dir, script), "4000")
			require.Contains(t, shell(t, dir, binary+" get parcel/1Z9 --json --addr "+node), `"4000"`)
		})
	}
}

// killingProxy kills a victim, while there are any, in place of passing on the answer to a write.
func killingProxy(t *testing.T, node string, victims <-chan *os.Process) http.Handler {
	target, err := url.Parse(node)
	require.NoError(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ErrorLog = log.New(io.Discard, "", 0)
	proxy.ModifyResponse = func(response *http.Response) error {
		body, err := io.ReadAll(response.Body)
		response.Body = io.NopCloser(bytes.NewReader(body))
		if strings.HasPrefix(response.Request.URL.Path, "/v1/write") && bytes.Contains(body, []byte(`"4000"`)) { // A claim's answer has no total.
			if victim := <-victims; victim != nil {
				return errors.Join(victim.Kill(), errors.New("the answer is lost"))
			}
		}
		return err
	}
	return proxy
}
