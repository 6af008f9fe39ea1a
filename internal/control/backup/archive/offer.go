package archive

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
)

// An offer is a whole image that no manifest lists yet. By it a worker hands the image to the one
// that makes the cuts, and the image outlasts the death of both. No restore reads one.

// Offer stores the offer of an image whose parts are stored.
func (s Series) Offer(ctx context.Context, image *Image) (name string, err error) {
	data, err := json.Marshal(image)
	if err != nil {
		return "", err
	}
	return s.put(ctx, offersFolder, Timestamp(image.Stamp), data)
}

// Offers returns the names of all offers, newest first.
func (s Series) Offers(ctx context.Context) (names []string, err error) {
	items, err := s.Bucket.List(ctx, s.path(offersFolder, ""))
	for _, item := range items {
		if _, checksum, _ := strings.Cut(item.Name, "-"); len(checksum) == 2*hashSize {
			names = append(names, item.Name)
		}
	}
	slices.Sort(names)
	slices.Reverse(names)
	return names, err
}

// Offered returns the image of an offer.
func (s Series) Offered(ctx context.Context, name string) (*Image, error) {
	data, err := s.get(ctx, offersFolder, name)
	if err != nil {
		return nil, err
	}
	image := new(Image)
	return image, json.Unmarshal(data, image)
}

// CheckImage reads all of an image's parts.
func (s Series) CheckImage(ctx context.Context, image *Image) error {
	for _, name := range image.Parts {
		if _, err := s.CheckPart(ctx, name); err != nil {
			return err
		}
	}
	return nil
}

// Withdraw deletes offers.
func (s Series) Withdraw(ctx context.Context, names []string) error {
	return each(ctx, len(names), func(ctx context.Context, i int) error { return s.Bucket.Delete(ctx, s.path(offersFolder, names[i])) })
}

// Mark stores an empty object, by which other workers can tell that they have the same destination.
func (s Series) Mark(ctx context.Context, name string) error {
	return s.Bucket.Put(ctx, s.path(marksFolder, name), nil)
}

// FindMark returns an error that wraps fs.ErrNotExist if a mark is not there.
func (s Series) FindMark(ctx context.Context, name string) error {
	_, err := s.Bucket.Stat(ctx, s.path(marksFolder, name))
	return err
}
