package store

import (
	"bytes"
	"runtime"
	"sync"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/parcelwise/waybill/internal/base/codec"
	"github.com/parcelwise/waybill/internal/model/compact"
)

// A packDecoder undoes a packEncoder, item by item. The bytes that it returns are good until it begins another pack.
type packDecoder struct {
	dictionary *compact.Dictionary
	coded      codec.Reader
	kind       packKind
	bases
	// key is that of the last item, and plain has the items so far.
	key, plain []byte
	// stem and ending are the parts of the last client that had no number.
	stem, ending []byte
}

var packDecoders = sync.Pool{New: func() any { return new(packDecoder) }}

func newPackDecoder() *packDecoder { return packDecoders.Get().(*packDecoder) }

// release ends the use of a decoder, which may be nil.
func (d *packDecoder) release() {
	if d != nil {
		d.coded.Reset(nil)
		d.dictionary = nil
		packDecoders.Put(d)
	}
}

func (d *packDecoder) begin(dictionary *compact.Dictionary, last, coded []byte) {
	d.dictionary, d.bases, d.plain, d.stem = dictionary, bases{}, d.plain[:0], d.stem[:0]
	d.key = append(d.key[:0], last[min(slotSize, len(last)):]...)
	d.coded.Reset(coded)
	if d.kind = packKind(d.coded.Uint()); d.kind == headsPack {
		d.time, d.origin = d.coded.Uint(), d.coded.Uint()
	}
}

// end reports a pack that has passed its checksum, and yet was not as an encoder leaves it.
func (d *packDecoder) end(last []byte) error {
	runtime.KeepAlive(d.dictionary)
	if d.dictionary = nil; d.coded.Err() != nil {
		return damaged("a pack of slot %d: %v", keySlot(last), d.coded.Err())
	}
	return nil
}

// decode returns a whole pack as it was before it was coded. Without a dictionary it never was.
func (d *packDecoder) decode(dictionary *compact.Dictionary, last, pack []byte) ([]byte, error) {
	if dictionary == nil || len(pack) == 0 {
		return pack, nil
	}
	for d.begin(dictionary, last, pack); d.coded.More(); {
		d.addItem()
	}
	if err := d.end(last); err != nil {
		return nil, err
	}
	return d.plain, nil
}

// scanPack visits a pack's plain items, some at a time, until visit returns false. The bytes are good until it returns.
func scanPack(dictionary *compact.Dictionary, last, pack []byte, visit func(items []byte) (more bool)) error {
	if dictionary == nil || len(pack) == 0 {
		visit(pack)
		return nil
	}
	d := newPackDecoder()
	defer d.release()
	for d.begin(dictionary, last, pack); d.coded.More(); {
		at := len(d.plain)
		if d.addItem(); d.coded.Err() != nil || !visit(d.plain[at:]) {
			break
		}
	}
	return d.end(last)
}

// findHead visits the head with a key, if a pack has that. It decodes no other value. The visit may keep no bytes.
func findHead(dictionary *compact.Dictionary, last, pack, key []byte, visit func(head)) (err error) {
	if dictionary != nil {
		d := newPackDecoder()
		defer d.release()
		for d.begin(dictionary, last, pack); d.coded.More(); d.coded.Bytes() {
			if d.key = readKey(d.key, &d.coded); bytes.Equal(d.key, key) {
				d.addHead()
				break
			}
		}
		if pack, err = d.plain, d.end(last); err != nil {
			return err
		}
	}
	var next head
	for r := codec.NewReader(pack); r.More(); {
		if next.read(&r); bytes.Equal(next.key, key) {
			visit(next)
			break
		}
	}
	return nil
}

func (d *packDecoder) addItem() {
	switch r := &d.coded; d.kind {
	case headsPack:
		d.key = readKey(d.key, r)
		d.addHead()
	case eventsPack:
		d.key = readKey(d.key, r)
		d.plain = d.appendStretch(d.plain, d.key, r)
	case recordsPack:
		d.addRecord()
	default:
		r.Fail()
	}
}

// addHead follows the head's key.
func (d *packDecoder) addHead() {
	r := codec.NewReader(d.coded.Bytes())
	buf := append(codec.AppendBytes(d.plain, d.key), 0)
	buf = putSize(d.dictionary.DecodePart(buf, &r, d.time), len(buf), 1)
	if r.More() {
		buf = append(buf, 0, 0)
		start := len(buf)
		for r.More() {
			buf = d.appendStretch(buf, nil, &r)
		}
		buf = putSize(buf, start, 1)
	}
	if d.plain = buf; r.Err() != nil {
		d.coded.Fail()
	}
}

// readStretch takes all of a stretch but its events, and reports whether those follow.
func readStretch(s *stretch, r *codec.Reader, dictionary *compact.Dictionary, origin uint64) (hasEvents bool) {
	s.field = dictionary.Field(r)
	both := r.Uint()
	s.count, s.first, s.origin, s.events = both>>stretchKindBits, r.Uint(), 0, nil
	switch both & (1<<stretchKindBits - 1) {
	case ofOnePointer:
		s.origin = origin + compact.ReadDistance(r)
	case ofPointers:
		s.origin, s.events = origin+compact.ReadDistance(r), r.Bytes()
	case ofCuts:
		s.events = r.Bytes()
	default:
		return true
	}
	return false
}

func (d *packDecoder) appendStretch(buf, key []byte, r *codec.Reader) []byte {
	var s stretch
	if readStretch(&s, r, d.dictionary, d.origin) {
		// The stretch ends with a byte for the size of its events, which usually takes two.
		buf = append(s.appendTo(buf, key), 0)
		start := len(buf)
		for ; s.count > 0 && r.Err() == nil; s.count-- {
			buf = d.appendClient(buf, r)
			d.seq += compact.ReadDistance(r)
			buf = codec.AppendBytes(codec.AppendFixed(buf, d.seq), r.Bytes())
		}
		return putSize(buf, start, 2)
	}
	return s.appendTo(buf, key)
}

func (d *packDecoder) appendClient(buf []byte, r *codec.Reader) []byte {
	if !r.More() || r.Peek() != 0 {
		return codec.AppendBytes(buf, d.dictionary.Client(r))
	}
	r.Take(1)
	d.stem = readKey(d.stem, r)
	d.ending = readKey(d.ending[:0], r)
	return append(append(codec.AppendUint(buf, len(d.stem)+len(d.ending)), d.stem...), d.ending...)
}

func (d *packDecoder) addRecord() {
	r, buf := &d.coded, d.plain
	if step := r.Uint(); step != 0 && step&1 == 0 {
		buf, d.seq = codec.AppendUint(buf, step>>1), d.seq+step>>1
	} else {
		if d.seq += uint64(protowire.DecodeZigZag(step >> 1)); step == 0 {
			d.seq = r.Fixed()
		}
		buf = codec.AppendFixed(d.appendClient(append(buf, 0), r), d.seq)
	}
	buf = append(codec.AppendFixed(buf, r.Fixed()), 0)
	d.plain = putSize(d.dictionary.DecodePart(buf, r, d.seq), len(buf), 1)
}
