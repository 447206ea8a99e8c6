package archive

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"

	"example.com/kestrel/internal/store/disk/vfs"
	"example.com/kestrel/ledger"
)

const (
	// maxFolderCalls bounds the threads that a file server can hold by hanging.
	maxFolderCalls = 32
	// maxFolderNames bounds the names of one folder that are sorted at a time. An honest folder has about a thousand.
	maxFolderNames = 1 << 16
	folderDepth    = 4 // of objects
)

// A folder is a bucket in a file system that every node shares. No link leads out of it, and
// only plain files count. Each call stays in the folder that it opened, whatever is mounted meanwhile.
type folder struct {
	dir   string
	calls chan struct{}
	sync  func(*os.File) error
	seen  atomic.Bool // it has been there

	mostNames int
}

func newFolder(dir string) *folder {
	return &folder{dir: dir, calls: make(chan struct{}, maxFolderCalls), sync: (*os.File).Sync, mostNames: maxFolderNames}
}

// within runs a bounded call on the open folder.
func within[T any](ctx context.Context, f *folder, create bool, call func(*os.Root) (T, error)) (T, error) {
	return bounded(ctx, f, func() (value T, _ error) {
		root, err := f.open(create)
		if err != nil {
			return value, err
		}
		defer root.Close()
		return call(root)
	})
}

// bounded runs a call on the folder's file system. It returns when ctx ends, even if that never answers.
func bounded[T any](ctx context.Context, f *folder, call func() (T, error)) (T, error) {
	var value, none T
	select {
	case f.calls <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	done := make(chan error, 1)
	go func() {
		defer func() { <-f.calls }()
		var err error
		value, err = call()
		done <- err
	}()
	select {
	case err := <-done:
		return value, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (f *folder) open(create bool) (*os.Root, error) {
	if create {
		if err := (vfs.OS{}).MkdirAll(f.dir); err != nil {
			return nil, err
		}
	}
	root, err := os.OpenRoot(f.dir + "/") // with the slash, a pipe of that name is refused and not waited for
	if err == nil {
		f.seen.Store(true)
	} else if errors.Is(err, fs.ErrNotExist) && f.seen.Load() {
		// It must not pass for an archive that ends here, or has lost its objects.
		return nil, fmt.Errorf("the folder %s has gone, so %w: mount it", f.dir, ErrNoMarker)
	}
	return root, err
}

func (f *folder) put(ctx context.Context, name string, data []byte, replace bool) error {
	if err := ctx.Err(); err != nil {
		return err
	}
	_, err := within(ctx, f, name == markerName, func(root *os.Root) (struct{}, error) {
		return struct{}{}, f.write(root, name, data, replace)
	})
	return err
}

func (f *folder) write(root *os.Root, name string, data []byte, replace bool) error {
	if err := root.MkdirAll(path.Dir(name), 0o700); err != nil {
		return fmt.Errorf("making a folder: %v", err) //nolint:errorlint // fs.ErrExist would say that the object is there
	}
	partial := path.Join(path.Dir(name), ".partial-"+rand.Text())
	file, err := root.OpenFile(partial, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer root.Remove(partial) //nolint:errcheck // it may have been renamed
	_, err = file.Write(data)
	if err := errors.Join(err, f.sync(file), file.Close()); err != nil {
		return err
	}
	if !replace {
		err = root.Link(partial, name)
	}
	if replace || err != nil && !errors.Is(err, fs.ErrExist) { // some file systems have no hard links
		err = root.Rename(partial, name)
	}
	if err != nil {
		return err
	}
	return f.syncPath(root, name)
}

// syncPath makes a name durable, and those of the folders above it, which another node may have made and not yet synced.
func (f *folder) syncPath(root *os.Root, name string) error {
	for name != "." {
		name = path.Dir(name)
		dir, err := root.OpenFile(name, os.O_RDONLY|onlyFolder, 0)
		if err != nil {
			return err
		}
		if err := errors.Join(f.sync(dir), dir.Close()); err != nil {
			return err
		}
	}
	return nil
}

func (f *folder) get(ctx context.Context, name string, maxBytes uint64) ([]byte, error) {
	return f.fetch(ctx, func(root *os.Root) ([]byte, error) { return f.read(ctx, root, name, maxBytes) })
}

func (f *folder) getPart(ctx context.Context, name string, p part) ([]byte, error) {
	return f.fetch(ctx, func(root *os.Root) ([]byte, error) {
		file, _, err := openPlain(root, name, ledger.MaxObjectBytes)
		if err != nil {
			return nil, err
		}
		defer file.Close()
		data := make([]byte, p.bytes)
		_, err = file.ReadAt(data, int64(p.offset)) //nolint:gosec // bounded
		if errors.Is(err, io.EOF) {
			return nil, errShort
		}
		return data, err
	})
}

func (f *folder) fetch(ctx context.Context, read func(*os.Root) ([]byte, error)) ([]byte, error) {
	data, err := within(ctx, f, false, read)
	if errors.Is(err, fs.ErrPermission) || errors.Is(err, syscall.EIO) {
		return nil, fmt.Errorf("%w: %w", ErrWithheld, err)
	}
	return data, err
}

// openPlain opens a plain file of at most maxBytes, and returns its size too.
func openPlain(root *os.Root, name string, maxBytes uint64) (*os.File, int64, error) {
	// Merely opening a device can do harm. The name may change hands after this look, so the open file gets one too.
	info, err := root.Lstat(name)
	if err := plain(info, err, maxBytes); err != nil {
		return nil, 0, err
	}
	file, err := root.OpenFile(name, os.O_RDONLY|syscall.O_NONBLOCK, 0)
	if err != nil {
		return nil, 0, err
	}
	info, err = file.Stat()
	if err := plain(info, err, maxBytes); err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, info.Size(), nil
}

type unvouchedKey struct{}

// unvouched marks reads that are not taken to show that the archive has an object, and so need not make it durable.
func unvouched(ctx context.Context) context.Context {
	return context.WithValue(ctx, unvouchedKey{}, true)
}

func (f *folder) read(ctx context.Context, root *os.Root, name string, maxBytes uint64) ([]byte, error) {
	file, size, err := openPlain(root, name, maxBytes)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	data := make([]byte, size)
	if _, err := io.ReadFull(file, data); err != nil {
		return nil, err
	}
	if ctx.Value(unvouchedKey{}) != nil {
		return data, nil
	}
	// A checker vouches for what it reads, and cannot trust the uploader to have synced it.
	err = errors.Join(f.sync(file), f.syncPath(root, name))
	if err != nil && !errors.Is(err, syscall.EROFS) && !errors.Is(err, syscall.EINVAL) {
		return nil, err
	}
	return data, nil
}

func plain(info fs.FileInfo, err error, maxBytes uint64) error {
	if err == nil && (!info.Mode().IsRegular() || uint64(info.Size()) > maxBytes) { //nolint:gosec // not negative
		return fmt.Errorf("%w: it is not a plain file of at most %d bytes", ErrDamaged, maxBytes)
	}
	return err
}

func (f *folder) remove(ctx context.Context, name string) error {
	_, err := within(ctx, f, false, func(root *os.Root) (struct{}, error) { return struct{}{}, root.Remove(name) })
	return err
}

func (f *folder) list(ctx context.Context, dir, after string, limit int) ([]listed, error) {
	found, err := within(ctx, f, false, func(root *os.Root) ([]listed, error) {
		w := walk{root: root, after: after, limit: limit, most: f.mostNames}
		err := w.visit(ctx, dir, 1)
		return w.found, err
	})
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return found, err
}

// A walk lists the plain files at the depth of objects.
type walk struct {
	root  *os.Root
	after string
	limit int
	most  int // names of one folder at a time
	found []listed
}

func (w *walk) visit(ctx context.Context, dir string, depth int) error {
	for last := ""; ; {
		names, err := w.names(ctx, dir, last)
		if err == nil {
			err = w.visitEach(ctx, dir, names, depth)
		}
		if err != nil || len(names) < w.most || len(w.found) == w.limit {
			return err
		}
		last = names[len(names)-1]
	}
}

func (w *walk) visitEach(ctx context.Context, dir string, names []string, depth int) error {
	for _, base := range names {
		name := dir + "/" + base
		if len(w.found) == w.limit || ctx.Err() != nil {
			break
		}
		switch info, err := w.root.Lstat(name); {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case depth == folderDepth && info.Mode().IsRegular():
			w.found = append(w.found, listed{name, info.Size()})
		case depth < folderDepth && info.IsDir():
			if err := w.visit(ctx, name, depth+1); err != nil {
				return err
			}
		}
	}
	return ctx.Err()
}

// names returns the first of a folder's names that come after last and are still to be listed, in the order of the whole paths.
func (w *walk) names(ctx context.Context, dir, last string) (names []string, _ error) {
	file, err := w.root.OpenFile(dir, os.O_RDONLY|onlyFolder, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer file.Close()
	order := func(a, b string) int { return strings.Compare(a+"/", b+"/") }
	for ctx.Err() == nil {
		more, err := file.Readdirnames(w.most)
		if errors.Is(err, io.EOF) {
			return names, nil
		} else if err != nil {
			return nil, err
		}
		names = append(names, slices.DeleteFunc(more, func(base string) bool {
			name := dir + "/" + base
			return name <= w.after && !strings.HasPrefix(w.after, name+"/") || last != "" && order(base, last) <= 0
		})...)
		slices.SortFunc(names, order)
		names = names[:min(len(names), w.most)]
	}
	return nil, ctx.Err()
}
