package shard

import "github.com/parcelwise/waybill/internal/model/entry"

// Taking returns a source of the same entries as next, each of which the summary takes as it passes.
func (s *Summary) Taking(next func() ([]byte, error)) func() ([]byte, error) {
	var scratch entry.Write
	return func() ([]byte, error) {
		data, err := next()
		if err != nil {
			return nil, err
		}
		return data, s.Take(data, &scratch)
	}
}
