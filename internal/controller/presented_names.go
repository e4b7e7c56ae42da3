package controller

import (
	"context"
	"errors"
	"io/fs"
	"path/filepath"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

const presentedNamesRetryDelay = time.Second

// startPresentedNames keeps across restarts the names that staff have presented and the log may lack.
func (c *Controller) startPresentedNames() error {
	path, names := filepath.Join(c.options.Config.DataDirectory, "presented-names"), c.store.PresentedNames()
	content, err := atomicfile.Read(path)
	if err == nil {
		err = names.Decode(content)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		c.options.Logger.Error("`block` may miss a person who was renamed before this start", "path", path, "error", err)
	}
	names.ExpectSaves()
	c.startDiskWorkers(func(ctx context.Context) {
		var retry <-chan time.Time
		for ctx.Err() == nil || len(names.Changed()) > 0 {
			select {
			case <-names.Changed():
			case <-retry:
			case <-ctx.Done():
				continue
			}
			retry = nil
			if err := names.Save(func(content []byte) error { return atomicfile.Write(path, content, atomicfile.Private) }); err != nil {
				c.options.Logger.Debug("the presented names are not saved", "path", path, "error", err)
				retry = time.After(presentedNamesRetryDelay)
			}
		}
	})
	return nil
}
