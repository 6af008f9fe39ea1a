package main

import (
	"bufio"
	"context"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/client"
)

const (
	// An export has no events, so one record in sampleEvery is read with them.
	sampleEvery  = 32
	sampleBatch  = 1000
	sampleEvents = 100
)

// printDigest leaves out the records that expire within a day, and the deadlines, which a restore puts off.
func printDigest(c *client.Client) error {
	var records, recordSum, events, eventSum uint64
	var sample []string
	soon := uint64(time.Now().Add(24 * time.Hour).UnixMicro())
	lines := bufio.NewScanner(os.Stdin)
	for lines.Scan() {
		var r api.KeyedRecord
		if err := protojson.Unmarshal(lines.Bytes(), &r); err != nil {
			return err
		}
		if r.ExpiresAt != 0 && r.ExpiresAt < soon {
			continue
		}
		records++
		recordSum += xxhash.Sum64String(fmt.Sprintln(r.Key, r.Counters, r.States, r.Histories, r.ExpiresAt != 0))
		if xxhash.Sum64String(r.Key)>>32%sampleEvery == 0 {
			sample = append(sample, r.Key)
		}
	}
	for keys := range slices.Chunk(sample, sampleBatch) {
		batch, err := c.Records(context.Background(), keys, sampleEvents)
		if err != nil {
			return err
		}
		for _, r := range batch {
			for field, page := range r.Events {
				for _, e := range page.Events {
					events++
					eventSum += xxhash.Sum64String(fmt.Sprintln(r.Key, field, e.Position, e.Event, e.Client, e.Seq))
				}
			}
		}
	}
	fmt.Printf("%d records %016x, %d events %016x\n", records, recordSum, events, eventSum)
	return lines.Err()
}
