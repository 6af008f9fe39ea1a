package wal

import (
	"bytes"
	"hash/crc32"
)

// A disk writes a sector whole or not at all. Each sector therefore ends with a
// checksum of its own, which holds for the old content as for the new. A loss of
// power leaves only sound sectors, in any mixture. Damage leaves one that is not.
//
// All other files of this package deal in a segment's content: its sectors
// without their checksums.
const (
	// SectorSize is the unit that a disk must write atomically.
	SectorSize = 512
	// SectorContent is what a sector holds before its checksum.
	SectorContent = SectorSize - 4
)

var (
	castagnoli  = crc32.MakeTable(crc32.Castagnoli)
	blankSector [SectorSize]byte
)

// sectorOf returns the number of the sector that holds an offset of the content.
func sectorOf(offset int64) int64 { return offset / SectorContent }

// fileSizeFor returns the size of the sectors that hold so much content.
func fileSizeFor(content int64) int64 {
	return sectorOf(content+SectorContent-1) * SectorSize
}

// contentIn returns how much content a file of some size holds.
func contentIn(fileSize int64) int64 {
	return fileSize/SectorSize*SectorContent + min(fileSize%SectorSize, SectorContent)
}

// The checksum starts from the sector's number, so that a write which lands in the wrong place shows.
func sectorChecksum(sector []byte, number int64) uint32 {
	return crc32.Update(uint32(number), castagnoli, sector[:SectorContent])
}

// sound reports whether a sector is as some write left it, or was never written.
func sound(sector []byte, number int64) bool {
	return order.Uint32(sector[SectorContent:]) == sectorChecksum(sector, number) || bytes.Equal(sector, blankSector[:])
}

// fillSectors spreads head and then tail over sectors, of which the first has the
// given number. The sectors that are left over become blank.
func fillSectors(sectors []byte, number int64, head, tail []byte) {
	for ; len(head)+len(tail) > 0; sectors, number = sectors[SectorSize:], number+1 {
		content := sectors[:SectorContent]
		fromHead := copy(content, head)
		fromTail := copy(content[fromHead:], tail)
		clear(content[fromHead+fromTail:])
		head, tail = head[fromHead:], tail[fromTail:]
		order.PutUint32(sectors[SectorContent:], sectorChecksum(sectors, number))
	}
	clear(sectors)
}

// ReadAt reads the segment's content, and verifies nothing.
func (s *segment) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	inFile := func(offset int64) int64 { return sectorOf(offset)*SectorSize + offset%SectorContent }
	start, end := inFile(offset), inFile(offset+int64(len(p))-1)+1
	stored := make([]byte, end-start)
	if err := s.readFile(stored, start); err != nil {
		return 0, err
	}
	n, room := 0, int(SectorContent-offset%SectorContent)
	for ; n+room < len(p); room = SectorContent {
		n += copy(p[n:], stored[:room])
		stored = stored[room+SectorSize-SectorContent:]
	}
	return n + copy(p[n:], stored), nil
}

// isSound reports whether all the sectors that hold a range of the content are there and sound.
func (s *segment) isSound(offset, length int64) (bool, error) {
	end := fileSizeFor(offset + length)
	if end > s.size {
		return false, nil
	}
	start := sectorOf(offset) * SectorSize
	buffer := make([]byte, min(end-start, searchChunk))
	for ; start < end; start += searchChunk {
		chunk := buffer[:min(end-start, searchChunk)]
		if err := s.readFile(chunk, start); err != nil {
			return false, err
		}
		for at := int64(0); at < int64(len(chunk)); at += SectorSize {
			if !sound(chunk[at:at+SectorSize], (start+at)/SectorSize) {
				return false, nil
			}
		}
	}
	return true, nil
}
