package main

import (
	"fmt"
	"math"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/client"
)

func newExpireCommand() *cobra.Command {
	var flags writeFlags
	cmd := &cobra.Command{
		Use:   "expire KEY TTL",
		Short: "Set or clear a record's time to live",
		Long: "Expire has a record and its histories removed once TTL has passed. Later writes leave\n" +
			"the deadline as it is. A TTL of `never` clears it.",
		Example: "  waybill expire parcel/1Z9 2160h\n  waybill expire parcel/1Z9 never",
		Args:    exactArgs(2),
		RunE: func(cmd *cobra.Command, args []string) error {
			op, err := parseTTL(args[1])
			if err != nil {
				return err
			}
			return flags.write(cmd, args[0], op)
		},
	}
	flags.register(cmd)
	return cmd
}

func (f *writeFlags) registerExpiry(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.expireAfter, "expire-after", "", "in the same write, set the record's time to live, such as 720h, or never")
}

func parseTTL(text string) (client.Op, error) {
	if text == "never" {
		return client.KeepForever(), nil
	}
	ttl, err := time.ParseDuration(text)
	if err != nil || ttl <= 0 || ttl > math.MaxUint32*time.Second {
		return nil, fmt.Errorf("a time to live must be a duration above 0 and within 136 years, such as 90s or 720h, or never, and is %q", text)
	}
	return client.ExpireAfter(ttl), nil
}

func describeExpiry(at uint64) string {
	if at == 0 {
		return "never expires"
	}
	return "expires " + time.UnixMicro(int64(at)).UTC().Format(time.RFC3339)
}
