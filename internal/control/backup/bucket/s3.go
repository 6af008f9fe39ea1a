package bucket

import (
	"bytes"
	"cmp"
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	// The container image has no certificate authorities of its own.
	_ "golang.org/x/crypto/x509roots/fallback"
)

const (
	// objectTime bounds one object's way, or one page's of a list, with its retries. That takes a link of about 1 Mbit/s for each.
	objectTime = 2 * time.Minute
	// roleTime bounds the question to a cloud machine for its role, which elsewhere goes unanswered.
	roleTime = 3 * time.Second
	attempts = 5
)

type s3 struct {
	client         *minio.Client
	bucket, prefix string
	patience       time.Duration
}

// openS3 takes its settings from the environment, under the names that AWS's own tools use.
func openS3(location string) (Bucket, error) {
	name, prefix, _ := strings.Cut(strings.TrimPrefix(location, "s3://"), "/")
	given := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"))
	address := cmp.Or(given, "https://s3.amazonaws.com")
	endpoint, err := url.Parse(address)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, and must be like https://HOST:PORT, without a path", address)
	}
	// The library would send unsigned requests, or go on to the machine's role.
	hasKeys := cmp.Or(os.Getenv("AWS_ACCESS_KEY_ID"), os.Getenv("AWS_ACCESS_KEY")) != ""
	if hasKeys != (cmp.Or(os.Getenv("AWS_SECRET_ACCESS_KEY"), os.Getenv("AWS_SECRET_KEY")) != "") {
		return nil, errors.New("set both AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or neither")
	}
	region, err := checkProfile(given != "", hasKeys)
	if err != nil {
		return nil, err
	}
	transport, err := minio.DefaultTransport(endpoint.Scheme == "https")
	if err != nil {
		return nil, err
	}
	if bundle := os.Getenv("AWS_CA_BUNDLE"); bundle != "" && endpoint.Scheme == "https" {
		authorities, err := os.ReadFile(bundle)
		if err != nil {
			return nil, fmt.Errorf("AWS_CA_BUNDLE: %w", err)
		}
		if transport.TLSClientConfig.RootCAs = x509.NewCertPool(); !transport.TLSClientConfig.RootCAs.AppendCertsFromPEM(authorities) {
			return nil, fmt.Errorf("AWS_CA_BUNDLE: %s has no certificate", bundle)
		}
	}
	// Otherwise most of a worker's requests would each need a new connection.
	transport.MaxIdleConnsPerHost = transport.MaxIdleConns
	client, err := minio.New(endpoint.Host, &minio.Options{
		Transport:  transport,
		Secure:     endpoint.Scheme == "https",
		Region:     cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION"), region),
		MaxRetries: attempts,
		Creds: credentials.New(&signer{sources: []credentials.Provider{
			&credentials.EnvAWS{},
			&credentials.FileAWSCredentials{},
			&credentials.IAM{Client: &http.Client{Transport: transport, Timeout: roleTime}},
		}}),
	})
	if err != nil {
		return nil, fmt.Errorf("%s: %w", location, err)
	}
	return &s3{client: client, bucket: name, prefix: strings.Trim(prefix, "/"), patience: objectTime}, nil
}

func (s *s3) key(name string) string { return path.Join(s.prefix, name) }

func (s *s3) explain(name string, err error) error {
	if err == nil {
		return nil
	}
	switch refusal := minio.ToErrorResponse(err); {
	case refusal.Code == "NoSuchKey":
		err = fs.ErrNotExist
	case MayBeDamage(err):
	case refusal.StatusCode == http.StatusForbidden || refusal.StatusCode == http.StatusUnauthorized:
		err = fmt.Errorf("%w: the credentials were refused (%s): check AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and their rights: %w", fs.ErrPermission, refusal.Code, err)
	}
	return fmt.Errorf("s3://%s: %w", path.Join(s.bucket, s.key(name)), err)
}

func (s *s3) Put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	options := minio.PutObjectOptions{SendContentMd5: true, DisableContentSha256: true, DisableMultipart: true}
	_, err := s.client.PutObject(ctx, s.bucket, s.key(name), bytes.NewReader(data), int64(len(data)), options)
	return s.explain(name, err)
}

func (s *s3) Get(ctx context.Context, name string) ([]byte, error) {
	return s.get(ctx, name, minio.GetObjectOptions{})
}

func (s *s3) GetRange(ctx context.Context, name string, offset, size int64) ([]byte, error) {
	var options minio.GetObjectOptions
	if err := options.SetRange(offset, offset+size-1); err != nil {
		return nil, err
	}
	return s.get(ctx, name, options)
}

func (s *s3) get(ctx context.Context, name string, options minio.GetObjectOptions) (data []byte, err error) {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	// The library tries a request again, but not a body that breaks off.
	for range attempts {
		body, info, _, refusal := minio.Core{Client: s.client}.GetObject(ctx, s.bucket, s.key(name), options)
		if minio.ToErrorResponse(refusal).StatusCode == http.StatusRequestedRangeNotSatisfiable {
			return nil, nil
		} else if refusal != nil {
			return nil, s.explain(name, refusal)
		}
		content := bytes.NewBuffer(make([]byte, 0, min(max(info.Size, 0), 64<<20)+bytes.MinRead))
		_, err = content.ReadFrom(body)
		if _ = body.Close(); err == nil {
			return content.Bytes(), nil
		}
	}
	return nil, s.explain(name, err)
}

func (s *s3) Stat(ctx context.Context, name string) (int64, error) {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	info, err := s.client.StatObject(ctx, s.bucket, s.key(name), minio.StatObjectOptions{})
	return info.Size, s.explain(name, err)
}

// Age returns how long ago an object was stored, to a second, by the destination's own clock. It is 0 if there is none.
func Age(ctx context.Context, b Bucket, name string) (time.Duration, error) {
	s, ok := b.(*s3)
	if !ok {
		return 0, nil
	}
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	info, err := s.client.StatObject(ctx, s.bucket, s.key(name), minio.StatObjectOptions{})
	now, _ := http.ParseTime(info.Headers.Get("Date")) // Without one, the age is 0.
	return max(now.Sub(info.LastModified), 0), s.explain(name, err)
}

func (s *s3) List(ctx context.Context, folder string) (items []Item, err error) {
	// A folder may have any number of pages, so each object that comes renews the time.
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(s.patience, func() { cancel(context.DeadlineExceeded) })
	defer stalled.Stop()
	prefix := strings.TrimPrefix(s.key(folder)+"/", "/")
	for object := range s.client.ListObjectsIter(ctx, s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
		if object.Err != nil {
			return nil, s.explain(folder, cmp.Or(context.Cause(ctx), object.Err))
		}
		stalled.Reset(s.patience)
		if name, isFolder := strings.CutSuffix(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
			items = append(items, Item{Name: name, Folder: isFolder, Size: object.Size, Modified: object.LastModified})
		}
	}
	return items, s.explain(folder, context.Cause(ctx))
}

func (s *s3) Delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, s.patience)
	defer cancel()
	return s.explain(name, s.client.RemoveObject(ctx, s.bucket, s.key(name), minio.RemoveObjectOptions{}))
}
