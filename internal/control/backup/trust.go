package backup

import "errors"

// TrustedDisks is true if some disk may have a map in which cluster.TrustDisks is on. Such disks need no
// absent peer's word after a reboot, so it is not enough that their machines are off. See journal/trusted-disks.md.
type TrustedDisks bool

// CheckOldDisks fails if the disks that a recovery gives up could serve again by themselves.
func (t TrustedDisks) CheckOldDisks() error {
	if !t {
		return nil
	}
	return errors.New("trust-disks is on, or once was. If the lost disks ever boot again, they may serve old data, and the writes that they acknowledge are lost. " +
		"Wipe or destroy them, and then give --old-disks-wiped. Give it for a rehearsal on a copy too")
}
