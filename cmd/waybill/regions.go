package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/pflag"

	"github.com/parcelwise/waybill/internal/verify/drill/rig"
)

// addRegionFlags returns a function that gives the routes once the flags are parsed, or nil if there are to be no regions.
//
// Regions show what distance and loss cost. They are off because the delay line takes a processor or more, and
// its figures don't compare with others. Turn them on after a change to links or placement: journal/lossy-links.md.
func addRegionFlags(flags *pflag.FlagSet) func() (*rig.Routes, error) {
	routes := rig.StockRoutes()
	flags.DurationSliceVar(&routes.RoundTrips, "regions", nil, "make zones a, b and c regions, with these round `trips` for a-b, a-c and b-c, such as 12ms,20ms,25ms")
	flags.Float64Var(&routes.Loss, "loss", 0, "regions: share of the packets between them that are lost")
	flags.IntVar(&routes.MTU, "mtu", routes.MTU, "regions: the largest packet between them")
	flags.StringVar(&routes.Congestion, "congestion", routes.Congestion, "regions: TCP's congestion control between them")
	home := flags.String("home", "", "regions: where the clients are (default: in all three for bench and the scenario regions, else in a)")
	return func() (*rig.Routes, error) {
		if !flags.Changed("regions") {
			for _, name := range []string{"loss", "mtu", "congestion", "home"} {
				if flags.Changed(name) {
					return nil, fmt.Errorf("--%s needs --regions", name)
				}
			}
			return nil, nil
		}
		routes.Spread = *home == ""
		if routes.Home = strings.Index("abc", *home); len(*home) > 1 || routes.Home < 0 {
			return nil, errors.New("--home is a, b or c")
		}
		return &routes, routes.Check()
	}
}
