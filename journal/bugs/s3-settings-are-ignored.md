# s3-settings-are-ignored

**State.** Fixed in part. A profile still gives only credentials.

**Found by** a search for settings that are silently ignored.

**How it showed.** A path in `AWS_ENDPOINT_URL` was dropped, so requests went to another place than Amazon's tools would send them. With half of a key pair, requests went unsigned or under other credentials. `AWS_CA_BUNDLE` was not read.

**Cause.** The library for S3 takes only a host, and differs from Amazon's tools in these details.

**Fix.** A path and half of a key pair are refused at once. `AWS_CA_BUNDLE` names the authorities to trust.

**Left.** Of a profile, only the credentials are read: not its `endpoint_url`, `region` or `role_arn`. If a profile gives no credentials, the machine's role is still tried.

**Test.** `TestSettingsThatWouldBeIgnoredAreRefused` and `TestAPrivateAuthorityIsTrustedAsAmazonsToolsDo` in `internal/control/backup/bucket`.
