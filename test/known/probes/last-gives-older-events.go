//go:build ignore

package main

import (
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"

	"github.com/parcelwise/waybill/client"
)

func main() {
	c := dial(client.Config{Name: "probe"})
	fill := func(key string, count, size int) {
		if control {
			size = 100
		}
		for range count / 3 {
			op := client.Append("history", strings.Repeat("e", size))
			must(c.Write(patient(), key, op, op, op))
		}
	}
	if os.Args[1] == "fill" {
		fill("small", 1500, 1<<10)
		fill("large", 30, 60<<10)
		return
	}
	page, err := c.Last(patient(), os.Args[1], "history", must(strconv.Atoi(os.Args[2])))
	if errors.Is(err, client.ErrInvalid) {
		fmt.Println("refused")
		return
	}
	check(err)
	fmt.Println(page.Events[0].Position, "to", page.Events[len(page.Events)-1].Position)
}
