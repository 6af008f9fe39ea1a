// Command release builds all that a version of Waybill ships. It needs only Go, and no daemon:
//
//	go run -C deploy/release . 1.2.3
package main

import (
	"crypto/sha256"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"time"
)

// root is the repository's, as seen from this folder.
const root = "../.."

// stamp is the time of every file that is packed, so that builds repeat.
var stamp = time.Date(2000, time.January, 1, 0, 0, 0, 0, time.UTC)

// versions is what Debian, image tags and Helm all accept.
var versions = regexp.MustCompile(`^\d+\.\d+\.\d+(-[0-9A-Za-z.]+)?$`)

func main() {
	log.SetFlags(0)
	out := flag.String("out", filepath.Join(root, "dist"), "where the release goes, in a folder named for its version")
	flag.Parse()
	if flag.NArg() != 1 || !versions.MatchString(flag.Arg(0)) {
		log.Fatal("usage: go run -C deploy/release . [-out DIR] VERSION, such as 1.2.3 or 1.2.3-rc.1")
	}
	r := release{version: flag.Arg(0), dir: filepath.Join(*out, flag.Arg(0)), profile: "cmd/waybill/cpu.pgo"}
	if err := r.build("amd64", "arm64"); err != nil {
		log.Fatal(err)
	}
	log.Printf("built %s", r.dir)
}

type release struct {
	version, dir string
	// profile guides the compiler, or is "off". With one, all dependencies are compiled anew.
	profile string
}

func (r release) program(arch string) string { return r.file("linux_" + arch) }
func (r release) debian(arch string) string  { return r.file(arch + ".deb") }
func (r release) image(arch string) string   { return r.file("image_" + arch + ".tar") }

func (r release) file(suffix string) string {
	return filepath.Join(r.dir, "waybill_"+r.version+"_"+suffix)
}

func (r release) build(arches ...string) error {
	if err := os.MkdirAll(r.dir, 0o755); err != nil {
		return err
	}
	for _, arch := range arches {
		for _, step := range []func(arch string) error{r.compile, r.packDebian, r.packImage} {
			if err := step(arch); err != nil {
				return fmt.Errorf("%s: %w", arch, err)
			}
		}
	}
	if err := r.packChart(); err != nil {
		return err
	}
	return r.writeChecksums()
}

func (r release) compile(arch string) error {
	program, err := filepath.Abs(r.program(arch))
	if err != nil {
		return err
	}
	command := exec.Command("go", "build", "-C", root, "-trimpath", "-buildvcs=false", "-pgo", r.profile,
		"-ldflags", "-s -w -X main.version="+r.version, "-o", program, "./cmd/waybill")
	command.Env = append(os.Environ(), "CGO_ENABLED=0", "GOOS=linux", "GOARCH="+arch)
	command.Stderr = os.Stderr
	return command.Run()
}

// writeChecksums lists the release's files in the form that `sha256sum --check` reads.
func (r release) writeChecksums() error {
	files, err := filepath.Glob(filepath.Join(r.dir, "waybill*"))
	if err != nil {
		return err
	}
	var sums strings.Builder
	for _, file := range files {
		data, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		fmt.Fprintf(&sums, "%x  %s\n", sha256.Sum256(data), filepath.Base(file))
	}
	return os.WriteFile(filepath.Join(r.dir, "SHA256SUMS"), []byte(sums.String()), 0o644)
}

// create makes a file, and has write fill it.
func create(path string, write func(*os.File) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}
