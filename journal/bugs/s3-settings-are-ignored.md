# s3-settings-are-ignored

**State.** Fixed.

**Found by** a search for settings that are silently ignored.

**How it showed.** A path in `AWS_ENDPOINT_URL` was dropped, so requests went to another place than Amazon's tools would send them. With half of a key pair, requests went unsigned or under other credentials. `AWS_CA_BUNDLE` was not read.

**Cause.** The library for S3 takes only a host, and differs from Amazon's tools in these details.

**Fix.** A path and half of a key pair are refused at once. `AWS_CA_BUNDLE` names the authorities to trust, also for the request that fetches a role.

A profile gives its region. One that names an endpoint, a role or a single sign-on is refused, unless variables override that. To follow its endpoint was rejected, as that would move a running backup to another place in silence.

**Test.** `TestAProfileThatLeadsElsewhereIsRefused`, `TestAPrivateAuthorityIsTrustedForTheRoleToo`, `TestSettingsThatWouldBeIgnoredAreRefused` and `TestAPrivateAuthorityIsTrustedAsAmazonsToolsDo` in `internal/control/backup/bucket`.
