package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"
)

const (
	// ManifestName is the file in Dir that lists the nodes. It appears once the cluster is ready.
	ManifestName = "cluster.json"
	shapeName    = "shape.json"
)

// Manifest is the content of cluster.json.
type Manifest struct {
	Nodes []ManifestNode `json:"nodes"`
}

// ManifestNode is what a tool needs to reach, kill and restart a node.
type ManifestNode struct {
	Name string   `json:"name"`
	HTTP string   `json:"http"`
	PID  int      `json:"pid"`
	Dir  string   `json:"dir"`
	Argv []string `json:"argv"`
	Log  string   `json:"log"`
}

func (c *Cluster) writeManifest() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.announced {
		return nil
	}
	var manifest Manifest
	for _, n := range c.nodes {
		manifest.Nodes = append(manifest.Nodes,
			ManifestNode{Name: n.Name, HTTP: n.URL(), PID: n.PID(), Dir: n.Dir, Argv: n.Argv, Log: n.Log})
		// This one is for a shell, which has no JSON parser at hand.
		pidFile := filepath.Join(c.config.Dir, n.Name+".pid")
		if err := os.WriteFile(pidFile, fmt.Appendln(nil, n.PID()), 0o644); err != nil {
			return err
		}
	}
	return writeJSON(filepath.Join(c.config.Dir, ManifestName), manifest)
}

// Shape is what a directory remembers of the Config that it was last started with.
type Shape struct {
	Nodes        int           `json:"nodes"`
	Shards       int           `json:"shards"`
	Replicas     int           `json:"replicas"`
	Port         int           `json:"port"`
	Window       time.Duration `json:"window_ns"`
	KeepOutcomes time.Duration `json:"keep_outcomes_ns"`
}

// ReadShape returns the shape of the cluster in dir, if there is one.
func ReadShape(dir string) (shape Shape, found bool, err error) {
	path := filepath.Join(dir, shapeName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return shape, false, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &shape)
	}
	if err != nil {
		return shape, false, fmt.Errorf("reading %s: %w", path, err)
	}
	return shape, true, nil
}

func (c *Config) saveShape() error {
	shape := Shape{c.Nodes, c.Shards, c.Replicas, c.Port, c.Window, c.KeepOutcomes}
	return writeJSON(filepath.Join(c.Dir, shapeName), shape)
}

// matchSavedShape refuses to start old data as a cluster that it does not belong to.
func (c *Config) matchSavedShape() error {
	saved, found, err := ReadShape(c.Dir)
	if !found {
		return err
	}
	if c.Port == 0 {
		c.Port = saved.Port
	}
	if c.Nodes != saved.Nodes || c.Shards != saved.Shards || c.Replicas != saved.Replicas {
		return fmt.Errorf("%s holds a cluster with --nodes %d --shards %d --replicas %d: "+
			"keep to those, choose another --dir, or delete that one",
			c.Dir, saved.Nodes, saved.Shards, saved.Replicas)
	}
	return nil
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return replaceFile(path, append(content, '\n'), 0o644)
}

// replaceFile never lets a reader see half a file. It does not sync, as package
// durable would: that would hold up each restart in the middle of a drill's fault.
func replaceFile(path string, content []byte, mode fs.FileMode) error {
	if err := os.WriteFile(path+".tmp", content, mode); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
