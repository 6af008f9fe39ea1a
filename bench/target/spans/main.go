// Command spans sums up stretches of a run, from the results of any of its parts, such as one region's.
//
//	spans 0-180,180-250 PART.json...
package main

import (
	"encoding/json"
	"fmt"
	"log"
	"os"
	"strings"

	"github.com/parcelwise/waybill/internal/verify/load"
	"github.com/parcelwise/waybill/internal/verify/load/meter"
)

func main() {
	if len(os.Args) < 3 {
		log.Fatal("usage: spans FIRST-END,... PART.json...")
	}
	var series meter.Series
	for _, path := range os.Args[2:] {
		text, err := os.ReadFile(path)
		check(err)
		var part load.Result
		check(json.Unmarshal(text, &part))
		series = append(series, part.Series...)
	}
	fmt.Println("seconds\twrites/s\tp50\tp99\tlongest\treads' p99\tgenerator's p99")
	for span := range strings.SplitSeq(os.Args[1], ",") {
		var first, end int
		_, err := fmt.Sscanf(span, "%d-%d", &first, &end)
		check(err)
		f, err := series.Sum(first, end)
		check(err)
		fmt.Printf("%s\t%.0f\t%v\t%v\t%v\t%v\t%v\n", span, float64(f.Applied)/float64(end-first), f.Writes.P50, f.Writes.P99, f.Writes.Max, f.Reads.P99, f.Lateness.P99)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}
