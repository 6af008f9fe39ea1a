//go:build ignore

// holes DIR SHARD PREFIX takes the events of some records out of a stopped node's event files, as 1.4.0's sweep could. It is test/holes_test.go's makeHolesIn.
package main

import (
	"log"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/parcelwise/waybill/internal/storage/store"
)

func main() {
	shard, _ := strconv.Atoi(os.Args[2])
	s, _, err := store.Open(store.Config{Dir: filepath.Join(os.Args[1], "data", "store"), Simulation: &store.Simulation{Pack: 4096, FanIn: 8}})
	if err != nil {
		log.Fatal(err)
	}
	taken := false
	err = s.MakeHoles(uint32(shard), func(key string) bool {
		taken = taken || strings.HasPrefix(key, os.Args[3])
		return strings.HasPrefix(key, os.Args[3])
	})
	if err != nil || !taken {
		log.Fatal("no such events in the files: ", err)
	}
}
