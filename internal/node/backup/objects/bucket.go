package objects

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

// Keys open a bucket. They are the only ones that are tried: no file, and no service of the machine's, is asked for others.
type Keys struct{ Access, Secret string }

const accessVariable, secretVariable = "QUILLMESH_BACKUP_ACCESS_KEY", "QUILLMESH_BACKUP_SECRET_KEY"

// KeysFromEnvironment keeps the secret off the command line, which other users can read.
func KeysFromEnvironment() Keys { return Keys{os.Getenv(accessVariable), os.Getenv(secretVariable)} }

type bucket struct {
	// usual keeps its connections, and afresh makes a new one for each request.
	usual, afresh *minio.Client
	closeIdle     func()
	hasAnswered   atomic.Bool
	name, prefix  string
}

func openBucket(place string, keys Keys) (Store, error) {
	u, err := url.Parse(place)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" || u.User != nil { // It is not repeated, since it may hold a secret.
		return nil, errors.New("name a bucket as https://ENDPOINT/BUCKET or https://ENDPOINT/BUCKET/PREFIX, with no keys in it")
	}
	name, prefix, _ := strings.Cut(strings.Trim(u.Path, "/"), "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("the bucket comes after the endpoint, as in https://ENDPOINT/BUCKET: %w", err)
	}
	if keys.Access == "" || keys.Secret == "" {
		return nil, fmt.Errorf("a bucket needs its keys, in $%s and $%s", accessVariable, secretVariable)
	}
	kept, single := newTransport(), newTransport()
	single.DisableKeepAlives = true
	b := &bucket{closeIdle: kept.CloseIdleConnections, name: name, prefix: prefix}
	if b.usual, err = newClient(u, keys, kept); err == nil {
		b.afresh, err = newClient(u, keys, single)
	}
	return b, err
}

func newClient(u *url.URL, keys Keys, transport http.RoundTripper) (*minio.Client, error) {
	client, err := minio.New(u.Host, &minio.Options{
		Creds:        credentials.NewStaticV4(keys.Access, keys.Secret, ""),
		Secure:       u.Scheme == "https",
		Region:       cmp.Or(u.Query().Get("region"), s3utils.GetRegionFromURL(*u), "us-east-1"),
		BucketLookup: minio.BucketLookupPath,
		Transport:    onlyTo{u.Hostname(), ownNotFound{transport}},
		MaxRetries:   3,
	})
	if err == nil {
		client.SetS3EnableDualstack(false) // It would change the endpoint's name.
	}
	return client, err
}

// newTransport uses no proxy.
func newTransport() *http.Transport {
	const patience = 10 * time.Second
	return &http.Transport{
		DialContext:         (&net.Dialer{Timeout: patience}).DialContext,
		TLSHandshakeTimeout: patience, ResponseHeaderTimeout: 3 * patience, IdleConnTimeout: time.Minute,
		MaxIdleConnsPerHost: 16, DisableCompression: true,
	}
}

// onlyTo sends nothing to a host that the operator has not named, whatever the library makes of the endpoint.
type onlyTo struct {
	host string
	next http.RoundTripper
}

func (o onlyTo) RoundTrip(r *http.Request) (*http.Response, error) {
	if !strings.EqualFold(r.URL.Hostname(), o.host) {
		if r.Body != nil {
			r.Body.Close()
		}
		return nil, fmt.Errorf("the bucket's endpoint is %s, and not %s: name that one", r.URL.Hostname(), o.host)
	}
	return o.next.RoundTrip(r)
}

// ownNotFound lets through only the store's own word that something is missing. The library would take any 404 for that,
// such as one from a gateway that has no route.
type ownNotFound struct{ next http.RoundTripper }

func (o ownNotFound) RoundTrip(r *http.Request) (*http.Response, error) {
	answer, err := o.next.RoundTrip(r)
	if err != nil || answer.StatusCode != http.StatusNotFound {
		return answer, err
	}
	defer answer.Body.Close()
	body, err := io.ReadAll(io.LimitReader(answer.Body, 64<<10))
	var refusal minio.ErrorResponse
	if err != nil || xml.Unmarshal(body, &refusal) != nil || refusal.Code == "" {
		return nil, fmt.Errorf("something other than the store has answered 404: %.80q", body)
	}
	answer.Body = io.NopCloser(bytes.NewReader(body))
	return answer, nil
}

func (b *bucket) key(name string) string { return path.Join(b.prefix, name) }

func (b *bucket) Put(ctx context.Context, name string, content []byte) error {
	const slowLine = 1 << 20 // bytes a second
	_, err := race(ctx, b, secondAfter+time.Duration(len(content))*time.Second/slowLine, func(ctx context.Context, client *minio.Client) (minio.UploadInfo, error) {
		return client.PutObject(ctx, b.name, b.key(name), bytes.NewReader(content), int64(len(content)),
			minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true, DisableContentSha256: true})
	})
	return err
}

func (b *bucket) Get(ctx context.Context, name string) ([]byte, error) {
	content, err := read(ctx, b, func(ctx context.Context, client *minio.Client) ([]byte, error) {
		body, _, _, err := minio.Core{Client: client}.GetObject(ctx, b.name, b.key(name), minio.GetObjectOptions{})
		if err != nil {
			return nil, err
		}
		defer body.Close()
		beganToAnswer(ctx)
		return io.ReadAll(io.LimitReader(body, Largest+1))
	})
	switch {
	case minio.ToErrorResponse(err).Code == minio.NoSuchKey:
		return nil, ErrMissing
	case len(content) > Largest:
		return nil, errTooLarge
	}
	return content, err
}

func (b *bucket) List(ctx context.Context, folder string) ([]string, error) {
	prefix := strings.TrimPrefix(b.key(folder)+"/", "/")
	return read(ctx, b, func(ctx context.Context, client *minio.Client) (names []string, err error) {
		for object := range client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: prefix}) {
			if object.Err != nil {
				return nil, object.Err
			}
			if name := strings.TrimSuffix(strings.TrimPrefix(object.Key, prefix), "/"); name != "" {
				names = append(names, name)
			}
		}
		slices.Sort(names)
		return names, ctx.Err() // The library ends a list without a word when its context does.
	})
}

func (b *bucket) Delete(ctx context.Context, name string) error {
	_, err := race(ctx, b, secondAfter, func(ctx context.Context, client *minio.Client) (struct{}, error) {
		return struct{}{}, client.RemoveObject(ctx, b.name, b.key(name), minio.RemoveObjectOptions{})
	})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey { // Google's storage answers so.
		return nil
	}
	return err
}
