// Package nodeconfig reads and writes the config files of controllers and routers.
//
// A file holds only what differs between hosts. Names, regions and members are
// in the replicated configuration. Relative paths start at the file's directory.
package nodeconfig

import (
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"

	"go.yaml.in/yaml/v3"

	"github.com/wirrin-logistics/holdfast/internal/system/atomicfile"
)

// Version is the version of both file formats.
const Version = 1

const (
	// DefaultMetricsAddress is on loopback, because metrics need no credentials.
	DefaultMetricsAddress = "127.0.0.1:9470"
	// metricsOff is the value of metrics_listen that disables the listener.
	metricsOff = "off"

	defaultAccessLogSize = 1 << 30
	minAccessLogSize     = 16 << 20
)

// hostNamePattern requires a letter, so that a malformed IPv4 address is not taken for a name.
var hostNamePattern = regexp.MustCompile(`^([\w.-]*[A-Za-z][\w.-]*)?$`)

// Node holds the fields that both files have.
type Node struct {
	Version         int    `yaml:"version"`
	CredentialsFile string `yaml:"credentials"`
	DataDirectory   string `yaml:"data_dir,omitempty"`
	ListenAddress   string `yaml:"listen"`
	// AdvertiseAddress is where others reach the node. Empty means ListenAddress.
	AdvertiseAddress string `yaml:"advertise,omitempty"`
	// MetricsAddress is empty if there is no metrics listener.
	MetricsAddress string `yaml:"metrics_listen"`
	// LogLevel is debug, info, warn or error. Empty means info.
	LogLevel string `yaml:"log_level,omitempty"`
}

// Controller is a controller's config file.
type Controller struct {
	Node `yaml:",inline"`
	// AuditFile, if set, receives audit events as JSON lines.
	AuditFile string `yaml:"audit_file,omitempty"`
	// AccessLogSize bounds the access log: a number of MiB or GiB, or off. Empty means 1GiB.
	AccessLogSize string `yaml:"access_log_size,omitempty"`
}

// ParseAccessLogSize returns bytes, or 0 if the log is off.
func (c Controller) ParseAccessLogSize() (int64, error) {
	if c.AccessLogSize == "" {
		return defaultAccessLogSize, nil
	} else if strings.EqualFold(c.AccessLogSize, "off") {
		return 0, nil
	}
	for unit, shift := range map[string]int{"MiB": 20, "GiB": 30} {
		number, hasUnit := strings.CutSuffix(c.AccessLogSize, unit)
		if count, err := strconv.ParseUint(strings.TrimSpace(number), 10, 32); hasUnit && err == nil && count<<shift >= minAccessLogSize {
			return int64(count << shift), nil
		}
	}
	return 0, fmt.Errorf("%q is not supported, expected off, or a size of at least 16MiB such as 512MiB or 20GiB", c.AccessLogSize)
}

// Router is a router's config file.
type Router struct {
	Node `yaml:",inline"`
	// TicketCache is on or off. Empty means on.
	TicketCache string `yaml:"ticket_cache,omitempty"`
}

// IsTicketCacheOff reports whether every open must ask a controller.
func (r Router) IsTicketCacheOff() bool { return strings.EqualFold(r.TicketCache, "off") }

// Level returns LogLevel, which a Load function has validated.
func (n Node) Level() slog.Level {
	var level slog.Level
	_ = level.UnmarshalText([]byte(n.LogLevel))
	return level
}

// AutomaticAddress, as a router's AdvertiseAddress, stands for the local address of its connections to the controllers, with the port of ListenAddress.
const AutomaticAddress = "auto"

// HasAutomaticAddress reports whether AdvertiseAddress is AutomaticAddress.
func (r Router) HasAutomaticAddress() bool {
	return strings.EqualFold(r.AdvertiseAddress, AutomaticAddress)
}

// LoadController reads a controller's file. An error has the code
// INVALID_ARGUMENT and names the file and line.
func LoadController(path string) (Controller, error) {
	config := Controller{Node: Node{MetricsAddress: DefaultMetricsAddress}}
	file, err := decodeFile(path, &config)
	if err != nil {
		return Controller{}, err
	}
	file.checkNode(&config.Node)
	file.checkAdvertisedAddress(config.Node)
	file.requireField("data_dir", config.DataDirectory)
	file.resolvePath("audit_file", &config.AuditFile)
	if _, err := config.ParseAccessLogSize(); err != nil {
		file.reportField("access_log_size", "%v", err)
	}
	return config, file.firstError
}

// LoadRouter is like LoadController. A router has no metrics listener by default.
func LoadRouter(path string) (Router, error) {
	var config Router
	file, err := decodeFile(path, &config)
	if err != nil {
		return Router{}, err
	}
	file.checkNode(&config.Node)
	if !config.HasAutomaticAddress() {
		file.checkAdvertisedAddress(config.Node)
	} else if strings.HasSuffix(config.ListenAddress, ":0") {
		file.reportField("listen", "%q has no fixed port, which devices need to find the router after its restart", config.ListenAddress)
	}
	if config.TicketCache != "" && !strings.EqualFold(config.TicketCache, "on") && !config.IsTicketCacheOff() {
		file.reportField("ticket_cache", "%q is not supported, expected on or off", config.TicketCache)
	}
	return config, file.firstError
}

func (f *sourceFile) checkNode(node *Node) {
	if node.Version != 0 && node.Version != Version {
		f.reportField("version", "%d is not supported, expected %d", node.Version, Version)
	}
	node.Version = Version
	if node.MetricsAddress == metricsOff {
		node.MetricsAddress = ""
	}
	f.requireField("credentials", node.CredentialsFile)
	f.requireField("listen", node.ListenAddress)
	f.checkAddress("listen", node.ListenAddress)
	f.checkAddress("metrics_listen", node.MetricsAddress)
	if node.LogLevel != "" && new(slog.Level).UnmarshalText([]byte(node.LogLevel)) != nil {
		f.reportField("log_level", "%q is not debug, info, warn or error", node.LogLevel)
	}
	f.resolvePath("credentials", &node.CredentialsFile)
	f.resolvePath("data_dir", &node.DataDirectory)
}

func (f *sourceFile) checkAdvertisedAddress(node Node) {
	f.checkAddress("advertise", node.AdvertiseAddress)
	field, advertised := "advertise", node.AdvertiseAddress
	if advertised == "" {
		field, advertised = "listen", node.ListenAddress
	}
	if host, port, _ := net.SplitHostPort(advertised); host == "" || port == "0" || net.ParseIP(host).IsUnspecified() {
		f.reportField(field, "%q is not an address that others can connect to: set advertise to HOST:PORT", advertised)
	}
}

func (f *sourceFile) checkAddress(field, address string) {
	if address != "" && !IsAddress(address) {
		f.reportField(field, "%q is not HOST:PORT", address)
	}
}

// IsAddress reports whether address is HOST:PORT, where HOST is empty, an IP address or a DNS name.
func IsAddress(address string) bool {
	host, port, _ := net.SplitHostPort(address)
	_, portError := strconv.ParseUint(port, 10, 16)
	_, ipError := netip.ParseAddr(host)
	return portError == nil && (ipError == nil || hostNamePattern.MatchString(host))
}

// Save writes the file that LoadController reads.
func (c Controller) Save(path string) error {
	c.Node = c.prepareForSave()
	return writeFile(path, c)
}

// Save writes the file that LoadRouter reads.
func (r Router) Save(path string) error {
	r.Node = r.prepareForSave()
	return writeFile(path, r)
}

func (n Node) prepareForSave() Node {
	n.Version = Version
	if n.MetricsAddress == "" {
		n.MetricsAddress = metricsOff
	}
	return n
}

// writeFile syncs the file, because a node cannot start from one that a power loss has emptied.
func writeFile[Config Controller | Router](path string, config Config) error {
	content, err := yaml.Marshal(config)
	if err != nil {
		return fmt.Errorf("encode %s: %w", path, err)
	}
	return atomicfile.Write(path, content, atomicfile.Private)
}
