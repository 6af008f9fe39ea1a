# Event files

In format 9 a checkpoint writes its events to a file of their own, and only pointers to the store's merge tree.
`internal/storage/store/event_file.go` describes the files, and `event_garbage.go` how erased events leave them.
