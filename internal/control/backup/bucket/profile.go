package bucket

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"

	"gopkg.in/ini.v1"
)

// profileSettings returns those of the profile that AWS's own tools would use.
func profileSettings() (name string, settings map[string]string, _ error) {
	home, _ := os.UserHomeDir() // A service may have none, and then has no profile there.
	name, settings = cmp.Or(os.Getenv("AWS_PROFILE"), "default"), map[string]string{}
	files, err := ini.LoadSources(ini.LoadOptions{Loose: true, AllowNestedValues: true, SkipUnrecognizableLines: true},
		cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join(home, ".aws", "config")),
		cmp.Or(os.Getenv("AWS_SHARED_CREDENTIALS_FILE"), filepath.Join(home, ".aws", "credentials")))
	if err != nil && !os.IsPermission(err) {
		return "", nil, fmt.Errorf("the AWS profile %s: %w", name, err)
	} else if err != nil {
		return name, nil, nil // A service that may not read a home has no profile there.
	}
	for _, section := range []string{"profile " + name, name} {
		for key, value := range files.Section(section).KeysHash() {
			settings[key] = value
		}
	}
	return name, settings, nil
}

// checkProfile refuses a profile by which AWS's own tools would go to another endpoint, or act under another role.
// It returns the profile's region.
func checkProfile(hasEndpoint, hasKeys bool) (region string, _ error) {
	name, settings, err := profileSettings()
	if err != nil {
		return "", err
	}
	for _, key := range []string{"endpoint_url", "services"} {
		if settings[key] != "" && !hasEndpoint {
			return "", fmt.Errorf("the AWS profile %s has %s, which this program does not follow: set AWS_ENDPOINT_URL", name, key)
		}
	}
	for _, key := range []string{"role_arn", "sso_session", "sso_start_url"} {
		if settings[key] != "" && !hasKeys {
			return "", fmt.Errorf("the AWS profile %s has %s, which this program does not follow: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or choose another profile", name, key)
		}
	}
	return settings["region"], nil
}
