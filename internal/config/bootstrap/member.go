package bootstrap

import (
	"crypto/ed25519"
	"net"
	"os"
	"path/filepath"
	"time"

	"github.com/wirrin-logistics/holdfast/internal/api/apierror"
	"github.com/wirrin-logistics/holdfast/internal/auth/pki"
	"github.com/wirrin-logistics/holdfast/internal/nodeconfig"
	apiv1 "github.com/wirrin-logistics/holdfast/proto/holdfast/v1"
)

// firstSigningKeyID is the ID of a controller's signing key until it rotates.
const firstSigningKeyID = 1

// Member describes one controller.
type Member struct {
	Name   string
	Region string
	// Address is the HOST:PORT that peers, routers and clients connect to.
	Address string
	// MetricsAddress is empty for no metrics listener.
	MetricsAddress string
}

// ControllerFiles locates one controller's files. Directory holds all of them,
// and can be moved to the controller's host as a whole.
type ControllerFiles struct {
	Directory       string
	ConfigFile      string
	CredentialsFile string
	DataDirectory   string
	// LacksSecondRegion means that the write of AddController was acknowledged with region_durable=false.
	LacksSecondRegion bool
}

func (m Member) validate() error {
	host, _, err := net.SplitHostPort(m.Address)
	if err != nil || host == "" || net.ParseIP(host).IsUnspecified() {
		return apierror.New(apierror.InvalidArgument, "controller %q has address %q, expected a reachable HOST:PORT", m.Name, m.Address)
	}
	if !filepath.IsLocal(m.Name) || filepath.Base(m.Name) != m.Name {
		return apierror.New(apierror.InvalidArgument, "controller name %q is not a valid directory name", m.Name)
	}
	return nil
}

func issueMember(root *pki.Root, id uint32, member Member, now time.Time) (*pki.Credentials, *apiv1.Controller, error) {
	if err := member.validate(); err != nil {
		return nil, nil, err
	}
	host, _, _ := net.SplitHostPort(member.Address)
	credentials, err := root.IssueController(id, member.Name, []string{host}, now)
	if err != nil {
		return nil, nil, err
	}
	signingKey := credentials.SigningKey(firstSigningKeyID).Public().(ed25519.PublicKey)
	return credentials, &apiv1.Controller{
		Id: id, Name: member.Name, Region: member.Region, Address: member.Address,
		NodeKey: credentials.PublicKey(), ExchangeKey: credentials.ExchangeKey().PublicKey().Bytes(), IssuerKey: credentials.Issuer.PublicKey(),
		SigningKeys: []*apiv1.SigningKey{{Id: firstSigningKeyID, PublicKey: signingKey}},
	}, nil
}

// Config returns the member's config file, with relative paths. The member listens
// on Address if that is on loopback, and otherwise on its port on all interfaces.
func (m Member) Config() nodeconfig.Controller {
	node := nodeconfig.Node{CredentialsFile: "credentials.pem", DataDirectory: "data", ListenAddress: m.Address, MetricsAddress: m.MetricsAddress}
	if host, port, _ := net.SplitHostPort(m.Address); !net.ParseIP(host).IsLoopback() {
		node.ListenAddress = ":" + port
	}
	if node.ListenAddress != m.Address {
		node.AdvertiseAddress = m.Address
	}
	return nodeconfig.Controller{Node: node}
}

// locateFiles returns the paths under outputDirectory/NAME.
func locateFiles(outputDirectory string, member Member) ControllerFiles {
	directory, config := filepath.Join(outputDirectory, member.Name), member.Config()
	return ControllerFiles{
		Directory: directory, ConfigFile: filepath.Join(directory, "controller.yaml"),
		CredentialsFile: filepath.Join(directory, config.CredentialsFile), DataDirectory: filepath.Join(directory, config.DataDirectory),
	}
}

// saveMember writes the credentials and then the config file. It replaces both.
func saveMember(files ControllerFiles, member Member, credentials *pki.Credentials) error {
	if err := os.MkdirAll(files.Directory, 0o700); err != nil {
		return err
	}
	if err := credentials.Save(files.CredentialsFile); err != nil {
		return err
	}
	return member.Config().Save(files.ConfigFile)
}
