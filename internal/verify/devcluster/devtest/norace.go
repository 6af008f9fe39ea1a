//go:build !race

package devtest

const raceFlag = "-race=false"
