# The long log borrows its texts

In format 9 a block of the long log has the offset of each event's text in the checkpoint's event file, and not the text.
A hard link keeps that file for as long as the volume. `longlog/borrow.go` and `store/lend.go` have the two sides.
