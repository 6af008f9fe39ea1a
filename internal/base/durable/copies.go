package durable

import "github.com/cockroachdb/pebble/v2/vfs"

// Copies is the category of the files that a copy of a shard is written to. They take turns at the disk.
const Copies vfs.DiskWriteCategory = "copies"
