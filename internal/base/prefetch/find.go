package prefetch

import "reflect"

// Span is a piece of memory. It keeps nothing alive, and may go stale.
type Span struct{ start, size uintptr }

// Find returns what a path of field names leads to from root: the target of a pointer, or the start of a slice.
// It is for other packages' objects, so the fields may be private. If there is no such path, the span is zero.
func Find(root any, path ...string) Span {
	v := reflect.ValueOf(root)
	for _, name := range path {
		if v = reflect.Indirect(v); v.Kind() != reflect.Struct {
			return Span{}
		}
		if v = v.FieldByName(name); v.Kind() == reflect.Interface {
			v = v.Elem()
		}
	}
	switch v.Kind() {
	case reflect.Pointer:
		return Span{v.Pointer(), v.Type().Elem().Size()}
	case reflect.Slice:
		return Span{v.Pointer(), min(uintptr(v.Cap())*v.Type().Elem().Size(), maxSlice)}
	}
	return Span{}
}

// Spans fetches each of them.
func Spans(spans []Span) {
	for _, s := range spans {
		lines(s.start, s.size)
	}
}
