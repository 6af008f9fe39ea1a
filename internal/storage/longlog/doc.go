// Package longlog is for those who read the shards' committed entries.
package longlog
