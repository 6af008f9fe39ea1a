package call

import (
	"cmp"

	"github.com/parcelwise/waybill/api"
	"github.com/parcelwise/waybill/internal/base/limit"
)

const (
	// BytesPerWork is how much of a request counts as one more call.
	BytesPerWork = 1 << 10
	// memoryPerWork is about what a unit of work holds while it waits.
	memoryPerWork = 2 << 10

	// These are the largest answers to reads. A page ends with the event that fills it.
	maxRecordSize = api.MaxFields * (api.MaxFieldSize + api.MaxStateSize)
	maxEventSize  = api.MaxEventSize + api.MaxClientSize
	maxPageSize   = api.MaxPageSize + maxEventSize
	// pageWork allows for reading the store, which a page always must.
	pageWork = 4
	// importedPerWork is how many imported records cost about as much as one call.
	importedPerWork = 4
)

// Charge is what a call counts as, against the limits on many.
type Charge struct {
	// Work is 1 for an ordinary call. It stands for time, and for memory until the call is admitted.
	Work int
	// Bytes is the most that the call can log and return.
	Bytes int
}

// Plus returns the sum of two charges.
func (c Charge) Plus(other Charge) Charge { return Charge{c.Work + other.Work, c.Bytes + other.Bytes} }

// Minus undoes Plus.
func (c Charge) Minus(other Charge) Charge { return Charge{c.Work - other.Work, c.Bytes - other.Bytes} }

// Capacity returns how much work can wait in so many bytes.
func Capacity(memory int64) int { return int(memory / memoryPerWork) }

// Narrow has a read of a history ask for at most so many events, which lowers its charge. Nothing may be counting that.
func (c *Call) Narrow(events uint64) {
	if limit := c.History().Limit; events < uint64(cmp.Or(limit, api.DefaultPageEvents)) {
		c.request, c.charge = c.request.CloneVT(), Charge{}
		c.History().Limit = uint32(events)
	}
}

// LacksPage reports whether the call is a read that may wait, and whose charge allows for no events.
// Most such reads find none, and thousands are asked again each second.
func (c *Call) LacksPage() bool { return c.Waits() && !c.allowsPage }

// HasSmallPage reports whether the call is any other read of a history, whose charge allows for only limit.SmallPage.
func (c *Call) HasSmallPage() bool { return !c.allowsPage && c.History() != nil && !c.Waits() }

// MostBytes returns what the charge of a read would allow for after AllowPage.
func (c *Call) MostBytes() int { return chargeOf(c.Request()).Bytes }

// AllowPage raises the charge of either kind of read. Nothing may be counting that.
func (c *Call) AllowPage() { c.allowsPage, c.charge = true, Charge{} }

// Charge returns the call's charge, which only Narrow and AllowPage change.
func (c *Call) Charge() Charge {
	if c.charge.Work == 0 {
		if c.charge = chargeOf(c.request); c.LacksPage() {
			c.charge.Bytes = memoryPerWork
		} else if c.HasSmallPage() {
			c.charge.Bytes = limit.SmallPage + max(c.charge.Bytes-maxPageSize, 0)
		}
	}
	return c.charge
}

// ChargeWith returns the charge of a call that waits with an answer of so many bytes.
func (c *Call) ChargeWith(answer int) Charge {
	if c.Brief().Kind == Read {
		return Charge{Work: readCharge.Work, Bytes: min(memoryPerWork+answer, readCharge.Bytes)}
	}
	return c.Charge()
}

func chargeOf(request *api.Request) Charge {
	switch body := request.Request.(type) {
	case *api.Request_History:
		charge := Charge{Work: pageWork, Bytes: maxPageSize}
		if body.History.GetField() == "" {
			charge.Bytes += maxRecordSize
		} else if limit := int(max(body.History.GetLimit(), body.History.GetLast())); limit > 0 && limit < maxPageSize/maxEventSize {
			charge.Bytes = limit * maxEventSize
		}
		if body.History.GetWaitMillis() != 0 {
			charge.Work = 1 // It reads little, and thousands are parked in a failover.
		}
		return charge
	case *api.Request_Refused:
		return Charge{Work: pageWork, Bytes: maxPageSize}
	case *api.Request_Import:
		return writeCharge(request.SizeVT(), max(1, len(body.Import.GetPieces())/importedPerWork))
	case *api.Request_Record:
		return readCharge
	}
	return writeCharge(request.SizeVT(), max(1, len(request.GetDelivery().GetNumbers())))
}

var readCharge = Charge{Work: 1, Bytes: maxRecordSize}

func writeCharge(size, writes int) Charge {
	return Charge{Work: writes + size/BytesPerWork, Bytes: memoryPerWork + 2*size}
}

// requestSize returns the size of the write that has a charge.
func requestSize(charge Charge) int { return (charge.Bytes - memoryPerWork) / 2 }
