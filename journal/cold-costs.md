# Where a cold write's cost goes

## The slow disk

FUSE's library gave each request a goroutine. With one thread that receives and one that replies, `fio` got 79,000 reads of 8 KiB a second, against 43,000, on the same crowded cores.
