// Command changes times a consumer of changes on a running cluster, whose nodes have this machine's clock.
//
//	changes -addr A,B,C                      reads all that are kept, with the Go library
//	changes -addr A,B,C -follow 20s          follows from now, and gives the lag from each write's first send
//	changes -addr A,B,C COMMAND ARGUMENT...  times any other consumer
//
// The nodes' CPU includes all else that they do meanwhile.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"time"

	hdr "github.com/HdrHistogram/hdrhistogram-go"

	"github.com/parcelwise/waybill/client"
)

var (
	addrs  = flag.String("addr", "127.0.0.1:7400,127.0.0.1:7410,127.0.0.1:7420", "all the nodes")
	follow = flag.Duration("follow", 0, "follow from now, for so long")
)

func main() {
	flag.Parse()
	before, began := scrape(), time.Now()
	var err error
	if flag.NArg() == 0 {
		err = consume()
	} else {
		consumer := exec.Command(flag.Arg(0), flag.Args()[1:]...)
		consumer.Stderr = os.Stderr
		err = consumer.Run()
	}
	if err != nil {
		log.Fatal(err)
	}
	took, after := time.Since(began).Seconds(), scrape()
	count := after["changes_given"] - before["changes_given"]
	fmt.Printf("%.0f changes, %.0f a second; µs of CPU each: %.2f on the nodes, %.2f in the consumer\n",
		count, count/took, 1e6*(after["process_cpu_seconds"]-before["process_cpu_seconds"])/count, 1e6*ownCPU().Seconds()/count)
}

func consume() error {
	ctx := context.Background()
	c, err := client.Dial(ctx, client.Config{Name: "changes", Addrs: strings.Split(*addrs, ",")})
	if err != nil {
		return err
	}
	defer c.Close()
	var options client.ChangeOptions
	lags, cursorSize := hdr.New(1, time.Hour.Milliseconds(), 3), 0
	if *follow > 0 {
		var cancel func()
		ctx, cancel = context.WithTimeout(ctx, *follow)
		defer cancel()
		options = client.ChangeOptions{From: client.FromNow, Follow: true}
	}
	for page, err := range c.Changes(ctx, options) {
		if errors.Is(err, context.DeadlineExceeded) {
			fmt.Printf("lag in ms: p50 %d, p99 %d, max %d\n", lags.ValueAtPercentile(50), lags.ValueAtPercentile(99), lags.Max())
			break
		} else if err != nil {
			return err
		}
		now := time.Now().UnixMicro()
		for _, change := range page.Changes {
			_ = lags.RecordValue((now - int64(change.Seq)) / 1000) // An expiry has no seq, and is out of range.
		}
		cursorSize = max(cursorSize, len(page.Cursor))
	}
	fmt.Printf("the largest cursor had %d bytes\n", cursorSize)
	return nil
}

var series = regexp.MustCompile(`(?m)^waybill_(changes_given|process_cpu_seconds)_total (\S+)$`)

// scrape sums those series over the nodes.
func scrape() map[string]float64 {
	sums := map[string]float64{}
	for addr := range strings.SplitSeq(*addrs, ",") {
		response, err := http.Get("http://" + addr + "/metrics")
		if err != nil {
			log.Fatal(err)
		}
		text, err := io.ReadAll(response.Body)
		if err = errors.Join(err, response.Body.Close()); err != nil {
			log.Fatal(err)
		}
		for _, match := range series.FindAllStringSubmatch(string(text), -1) {
			value, _ := strconv.ParseFloat(match[2], 64) // Prometheus has written it.
			sums[match[1]] += value
		}
	}
	return sums
}

func ownCPU() (used time.Duration) {
	for _, who := range []int{syscall.RUSAGE_SELF, syscall.RUSAGE_CHILDREN} {
		var usage syscall.Rusage
		_ = syscall.Getrusage(who, &usage) // It fails only for another who.
		used += time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
	}
	return used
}
