package bootstrap

import (
	"os"
	"path/filepath"

	"golang.org/x/sync/errgroup"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

// Files locates what Save wrote. All paths are absolute.
type Files struct {
	// RootKeyFile stays with the operator. Only adding a controller and rotating the CA read it.
	RootKeyFile string
	// CAFile is public.
	CAFile        string
	AdminIdentity string
	// Controllers is in the order of Plan.Members.
	Controllers []ControllerFiles
}

// Save writes the whole cluster under outputDirectory. It never overwrites another cluster.
func (c *Cluster) Save(outputDirectory string) (Files, error) {
	outputDirectory, err := filepath.Abs(outputDirectory)
	if err != nil {
		return Files{}, err
	}
	files := Files{
		RootKeyFile: filepath.Join(outputDirectory, "root-key.pem"), CAFile: filepath.Join(outputDirectory, "ca.pem"),
		AdminIdentity: filepath.Join(outputDirectory, "admin.pem"), Controllers: make([]ControllerFiles, len(c.members)),
	}
	paths := []string{files.RootKeyFile, files.CAFile, files.AdminIdentity}
	for _, member := range c.members {
		paths = append(paths, filepath.Join(outputDirectory, member.Name))
	}
	if err := requireAbsent(paths...); err != nil {
		return Files{}, err
	}
	if err := os.MkdirAll(outputDirectory, 0o700); err != nil {
		return Files{}, err
	}
	var writers errgroup.Group
	writers.Go(func() error { return c.Root.Save(files.RootKeyFile) })
	writers.Go(func() error { return atomicfile.Write(files.CAFile, pki.EncodeRoots(c.Admin.Roots), atomicfile.Public) })
	writers.Go(func() error { return c.Admin.Save(files.AdminIdentity) })
	for index, member := range c.members {
		files.Controllers[index] = locateFiles(outputDirectory, member)
		writers.Go(func() error {
			if err := saveMember(files.Controllers[index], member, c.Controllers[index]); err != nil {
				return err
			}
			return c.WriteGenesis(nil, files.Controllers[index].DataDirectory, index)
		})
	}
	return files, writers.Wait()
}

func requireAbsent(paths ...string) error {
	for _, path := range paths {
		if _, err := os.Lstat(path); err == nil {
			return newExistsError(path)
		}
	}
	return nil
}

func newExistsError(path string) error {
	return apierror.New(apierror.Conflict, "%s already exists and will not be overwritten", path)
}
