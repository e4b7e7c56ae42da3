package testbed

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"

	"golang.org/x/sync/errgroup"
)

// openPolicies lets every identity use every router and service.
const openPolicies = `
- {kind: Policy, name: use-routers, action: use_router, identities: {all: true}, routers: {all: true}}
- {kind: Policy, name: dial-services, action: dial, identities: {all: true}, services: {all: true}}
- {kind: Policy, name: bind-services, action: bind, identities: {all: true}, services: {all: true}}
`

// Holdfast is a cluster with one controller, driven only through the
// documented command line, so that any release's executable can be measured.
type Holdfast struct {
	executable string
	// control is the controller's namespace, where admin commands run.
	control *Namespace
}

// StartHoldfast starts a controller at address, and allows everything by policy.
func StartHoldfast(ctx context.Context, executable string, control *Namespace, address string) (*Holdfast, error) {
	h := &Holdfast{executable: executable, control: control}
	if _, err := control.Run(ctx, executable, "cluster", "init", "--out", "cluster", "--member", "c1,east,"+address); err != nil {
		return nil, err
	}
	if _, err := control.Start("controller", executable, "controller", "run", "--config", "cluster/c1/controller.yaml"); err != nil {
		return nil, err
	}
	return h, control.testbed.WaitUntilReady(ctx, func() error { return h.Apply(ctx, openPolicies) })
}

func (h *Holdfast) runAdminCommand(ctx context.Context, arguments ...string) (string, error) {
	return h.control.Run(ctx, h.executable, append(arguments, "--identity", "cluster/admin.pem")...)
}

// Apply applies a manifest.
func (h *Holdfast) Apply(ctx context.Context, manifest string) error {
	path := filepath.Join(h.control.testbed.Directory, "manifest.yaml")
	if err := os.WriteFile(path, []byte(manifest), 0o600); err != nil {
		return err
	}
	_, err := h.runAdminCommand(ctx, "apply", "-f", path)
	return err
}

// createObject applies the manifest of one identity or router, and returns its enrollment token.
func (h *Holdfast) createObject(ctx context.Context, name, manifest string) (string, error) {
	if err := h.Apply(ctx, manifest); err != nil {
		return "", err
	}
	return h.runAdminCommand(ctx, "enrollment", "create", "--for", name)
}

// EnrollRouter creates a router that listens at address, and returns the directory with its router.yaml and credentials.pem.
func (h *Holdfast) EnrollRouter(ctx context.Context, name, address string, isTransit bool) (string, error) {
	token, err := h.createObject(ctx, name, fmt.Sprintf("- {kind: Router, name: %s, region: east, transit: %t}", name, isTransit))
	if err == nil {
		_, err = h.control.Run(ctx, h.executable, "router", "init", "--token", token, "--out", name, "--address", address)
	}
	return filepath.Join(h.control.testbed.Directory, name), err
}

// StartRouter enrolls and runs a router that listens at address.
func (h *Holdfast) StartRouter(ctx context.Context, namespace *Namespace, name, address string, isTransit bool) (*Process, error) {
	if _, err := h.EnrollRouter(ctx, name, address, isTransit); err != nil {
		return nil, err
	}
	return namespace.Start(name, h.executable, "router", "run", "--config", name+"/router.yaml")
}

// EnrollIdentity creates an identity, and returns the path of its identity file.
func (h *Holdfast) EnrollIdentity(ctx context.Context, name string) (string, error) {
	token, err := h.createObject(ctx, name, fmt.Sprintf("- {kind: Identity, name: %s}", name))
	if err != nil {
		return "", err
	}
	path := filepath.Join(h.control.testbed.Directory, name+".pem")
	_, err = h.control.Run(ctx, h.executable, "enroll", "--token", token, "--out", path)
	return path, err
}

// EnrollIdentities creates count identities whose names begin with prefix, and returns the paths of their identity files.
func (h *Holdfast) EnrollIdentities(ctx context.Context, prefix string, count int) ([]string, error) {
	token, err := h.runAdminCommand(ctx, "enrollment", "create", "--key", prefix)
	if err != nil {
		return nil, err
	}
	paths := make([]string, count)
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(2 * runtime.GOMAXPROCS(0))
	for index := range paths {
		name := fmt.Sprintf("%s-%d", prefix, index)
		paths[index] = filepath.Join(h.control.testbed.Directory, name+".pem")
		group.Go(func() error {
			_, err := h.control.Run(ctx, h.executable, "enroll", "--token", token, "--name", name, "--out", paths[index])
			return err
		})
	}
	return paths, group.Wait()
}

// StartDevice enrolls an identity, and runs commandLine, such as "proxy --service S --listen A", as that identity.
func (h *Holdfast) StartDevice(ctx context.Context, namespace *Namespace, name, commandLine string) (*Process, error) {
	identityFile, err := h.EnrollIdentity(ctx, name)
	if err != nil {
		return nil, err
	}
	return namespace.Start(name, h.executable, append(strings.Fields(commandLine), "--identity", identityFile)...)
}
