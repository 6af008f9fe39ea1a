package main

import (
	"archive/tar"
	"bytes"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/google/go-containerregistry/pkg/name"
	v1 "github.com/google/go-containerregistry/pkg/v1"
	"github.com/google/go-containerregistry/pkg/v1/empty"
	"github.com/google/go-containerregistry/pkg/v1/mutate"
	"github.com/google/go-containerregistry/pkg/v1/tarball"
)

// user runs the program in a container. The chart names the same one.
const user = 65532

// packImage makes a container image of the program alone, as `docker load` and `podman load` read it.
func (r release) packImage(arch string) error {
	files, err := imageFiles(r.program(arch))
	if err != nil {
		return err
	}
	layer, err := tarball.LayerFromOpener(func() (io.ReadCloser, error) { return io.NopCloser(bytes.NewReader(files)), nil })
	if err != nil {
		return err
	}
	image, err := mutate.ConfigFile(empty.Image, &v1.ConfigFile{
		OS: "linux", Architecture: arch, Created: v1.Time{Time: stamp}, RootFS: v1.RootFS{Type: "layers"},
		Config: v1.Config{
			Entrypoint:   []string{"/usr/bin/waybill"},
			Env:          []string{"PATH=/usr/bin"},
			User:         fmt.Sprintf("%d:%d", user, user),
			WorkingDir:   "/var/lib/waybill",
			Volumes:      map[string]struct{}{"/var/lib/waybill": {}},
			ExposedPorts: map[string]struct{}{"7400/tcp": {}},
			Labels:       map[string]string{"org.opencontainers.image.version": r.version},
		},
	})
	if err != nil {
		return err
	}
	if image, err = mutate.AppendLayers(image, layer); err != nil {
		return err
	}
	tag, err := name.NewTag("waybill:" + r.version)
	if err != nil {
		return err
	}
	return create(r.image(arch), func(to *os.File) error { return tarball.Write(tag, image, to) })
}

// imageFiles returns the image's one layer.
func imageFiles(program string) ([]byte, error) {
	code, err := os.ReadFile(program)
	if err != nil {
		return nil, err
	}
	var layer bytes.Buffer
	archive := tar.NewWriter(&layer)
	for _, header := range []tar.Header{
		{Name: "usr/", Mode: 0o755},
		{Name: "usr/bin/", Mode: 0o755},
		{Name: "var/", Mode: 0o755},
		{Name: "var/lib/", Mode: 0o755},
		{Name: "var/lib/waybill/", Mode: 0o700, Uid: user, Gid: user},
		{Name: "usr/bin/waybill", Mode: 0o755, Size: int64(len(code))},
	} {
		header.ModTime = stamp
		if strings.HasSuffix(header.Name, "/") {
			header.Typeflag = tar.TypeDir
		}
		if err := archive.WriteHeader(&header); err != nil {
			return nil, err
		}
	}
	// The last header is the program's.
	if _, err := archive.Write(code); err != nil {
		return nil, err
	}
	err = archive.Close()
	return layer.Bytes(), err
}
