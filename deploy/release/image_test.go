package main

import (
	"crypto/tls"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
	"github.com/stretchr/testify/require"
	core "k8s.io/api/core/v1"
)

const (
	domain   = "waybill-nodes.parcels.svc.cluster.local"
	patience = 2 * time.Minute
)

// inContainer runs a program with nothing but the image's files, read-only, and a pod's volumes.
const inContainer = `
root=$1 pod=$2 user=$3 runDir=$4; shift 4
mount --bind -o ro "$root" "$root"
mount -t proc proc "$root/proc"
mount --bind /dev "$root/dev"
mount --bind "$pod/data" "$root/var/lib/waybill"
mount --bind -o ro "$pod/certs" "$root/etc/waybill"
mount -t tmpfs run "$root/run/waybill"
exec env -i PATH=/usr/bin "$runDir" $(command -v chroot) --userspec "$user" "$root" "$@"
`

// pod stands in for Kubernetes. It has an address on loopback in place of a network of its own.
type pod struct {
	name, ip, dir string
	spec          core.PodSpec
}

// TestChartsPodsRunFromTheImage follows docs/operators/install.md, with two pods a zone.
func TestChartsPodsRunFromTheImage(t *testing.T) {
	rendered, err := render(map[string]any{"nodesPerZone": 2, "shards": 16, "memory": "256MiB"})
	require.NoError(t, err)
	var pods []pod
	var hosts string
	network := someNetwork()
	for _, set := range statefulSets(t, rendered) {
		for i := range *set.Spec.Replicas {
			p := pod{fmt.Sprint(set.Name, "-", i), fmt.Sprint(network, len(pods)+1), t.TempDir(), set.Spec.Template.Spec}
			pods = append(pods, p)
			hosts += fmt.Sprintf("%s %s.%s\n", p.ip, p.name, domain)
		}
	}
	root, config := unpackImage(t, hosts)
	container := func(p pod, args ...string) *exec.Cmd {
		runDir := p.spec.Containers[0].Env[1]
		return inPrivate(t, inContainer, append([]string{root, p.dir, config.User, runDir.Name + "=" + runDir.Value}, args...)...)
	}

	keys := t.TempDir()
	waybill := func(args ...string) string {
		return run(t, exec.Command(built.program(runtime.GOARCH), append(args, "--keys", keys)...))
	}
	for _, p := range pods {
		waybill("certs", p.name+"="+p.name+"."+domain)
		p.makeVolumes(t, keys)
		args := strings.NewReplacer("$(POD)", p.name, "0.0.0.0", p.ip).Replace(strings.Join(p.spec.Containers[0].Args, " "))
		start(t, container(p, slices.Concat(config.Entrypoint, strings.Fields(args))...))
		p.await(t, p.spec.Containers[0].LivenessProbe)
	}

	// The command that the chart's notes give founds the cluster.
	founding := regexp.MustCompile(`(\S+) -- waybill init (.*) --token-file /dev/stdin`).FindStringSubmatch(rendered["waybill/templates/NOTES.txt"])
	first := pods[slices.IndexFunc(pods, func(p pod) bool { return p.name == founding[1] })]
	token := filepath.Join(first.dir, "data", "operator.token")
	require.NoError(t, os.WriteFile(token, []byte(waybill("token", "issue", "operator", "--role", "admin")), 0o644))
	operate := func(verb string) string {
		return run(t, container(first, strings.Fields("waybill "+verb+" "+founding[2]+" --token-file /var/lib/waybill/operator.token")...))
	}
	operate("init")
	for _, p := range pods {
		p.await(t, p.spec.Containers[0].ReadinessProbe)
	}
	require.Contains(t, operate("add parcel/1Z9 cod_cents 4000"), "APPLIED  total 4000")
}

// unpackImage returns a folder of the image's files, with the few that a container's runtime adds.
func unpackImage(t *testing.T, hosts string) (string, v1.Config) {
	image, err := tarball.ImageFromPath(built.image(runtime.GOARCH), nil)
	require.NoError(t, err)
	config, err := image.ConfigFile()
	require.NoError(t, err)
	root := t.TempDir()
	untar := exec.Command("tar", "-x", "-C", root)
	untar.Stdin = mutate.Extract(image)
	run(t, untar)
	for _, dir := range []string{"proc", "dev", "etc/waybill", "run/waybill"} {
		require.NoError(t, os.MkdirAll(filepath.Join(root, dir), 0o755))
	}
	require.NoError(t, os.WriteFile(filepath.Join(root, "etc", "hosts"), []byte(hosts), 0o644))
	return root, config.Config
}

// makeVolumes lays out this pod's part of the Secret, as the chart maps it.
func (p pod) makeVolumes(t *testing.T, keys string) {
	secret := map[string]string{"ca.pem": "ca.pem", "token.pub": "token.pub", p.name + ".pem": "node.pem"}
	for _, item := range p.spec.Volumes[1].Secret.Items {
		if file, ours := secret[item.Key]; ours {
			run(t, exec.Command("install", "-D", "-m", "440", "-g", fmt.Sprint(*p.spec.SecurityContext.FSGroup),
				filepath.Join(keys, "nodes", p.name, file), filepath.Join(p.dir, "certs", item.Path)))
		}
	}
	run(t, exec.Command("install", "-d", "-m", "770", "-g", fmt.Sprint(*p.spec.SecurityContext.FSGroup), filepath.Join(p.dir, "data")))
}

func start(t *testing.T, node *exec.Cmd) {
	node.Stderr = t.Output()
	require.NoError(t, node.Start())
	t.Cleanup(func() {
		require.NoError(t, node.Process.Signal(syscall.SIGTERM))
		require.NoError(t, node.Wait())
	})
}

// await waits for a probe to pass. Like the kubelet, it shows no token and checks no certificate.
func (p pod) await(t *testing.T, probe *core.Probe) {
	web := http.Client{Transport: &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}}}
	url := strings.ToLower(string(probe.HTTPGet.Scheme)) + "://" + p.ip + ":7400" + probe.HTTPGet.Path
	require.Eventually(t, func() bool {
		response, err := web.Get(url)
		if err != nil {
			return false
		}
		return response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, patience, 100*time.Millisecond, url)
}
