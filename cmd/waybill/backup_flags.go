package main

import (
	"errors"
	"os"
	"time"

	"github.com/spf13/cobra"

	"github.com/parcelwise/waybill/internal/control/backup/archive"
)

// keyFlag adds --key-file.
func keyFlag(cmd *cobra.Command, into **archive.Key) {
	cmd.Flags().Func("key-file", "a `file` with the key that backups are encrypted with", func(path string) error {
		file, err := os.Open(path)
		if err != nil {
			return err
		}
		defer file.Close()
		*into, err = archive.ReadKey(file)
		return err
	})
}

// atFlag adds --at.
func atFlag(cmd *cobra.Command, into *uint64) {
	cmd.Flags().Func("at", "the `time` to go back to, such as 2027-01-05T17:30:00Z (default the latest cut)", func(text string) error {
		if text == "" {
			return nil
		}
		moment, err := time.Parse(time.RFC3339Nano, text)
		if err != nil || moment.UnixMicro() <= 0 {
			return errors.New("it must be a time with its zone, such as 2027-01-05T17:30:00Z")
		}
		*into = uint64(moment.UnixMicro())
		return nil
	})
}
