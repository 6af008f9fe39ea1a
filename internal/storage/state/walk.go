package state

import "github.com/parcelwise/waybill/api"

// An EventWalk visits the kept events of one record, a history at a time and in the order of their positions.
// It may be called once. A field and an event are good only until visit returns.
type EventWalk func(visit func(field string, event *api.Event) error) error
