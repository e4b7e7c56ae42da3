package intercept

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"sync/atomic"

	"github.com/google/nftables"
	"github.com/vishvananda/netlink/nl"
	"golang.org/x/sys/unix"
)

// managedTable is an nftables table that is rebuilt whenever its inputs change or another program has altered it.
type managedTable struct {
	table *nftables.Table
	// changeCount rises after each notification that may concern the table. checkedCount is its value before the last comparison.
	changeCount  *atomic.Uint64
	checkedCount uint64
	// version identifies the inputs of the last successful build, and content what the kernel held just after it.
	version string
	content tableContent
}

type tableContent struct {
	digest    [sha256.Size]byte
	ruleCount int
}

// buildFunc returns a table's content. A set's or base chain's name must hold version, so that a saved ruleset with another one still loads.
type buildFunc func(version string) ([]filledSet, []*ruleChain)

// Reconcile calls build unless the kernel holds its result for inputs, which must describe everything that build depends on.
func (m *managedTable) Reconcile(inputs string, build buildFunc) (isRebuilt bool, err error) {
	version := fmt.Sprintf("%.8x", sha256.Sum256([]byte(inputs)))
	previousCount := m.checkedCount
	m.checkedCount = m.changeCount.Load()
	if version == m.version && (m.checkedCount == previousCount || readContent(m.table) == m.content) {
		return false, nil
	}
	m.version = ""
	sets, chains := build(version)
	if err := replaceTable(new(nftables.Conn), m.table, sets, chains); err != nil {
		return false, err
	}
	ruleCount := 0
	for _, chain := range chains {
		ruleCount += len(chain.rules)
	}
	// Another program may have flushed the table already.
	if m.content = readContent(m.table); m.content.ruleCount == ruleCount {
		m.version = version
	}
	return true, nil
}

// readContent digests the kernel's messages without parsing them, because a table may have thousands of rules. An error yields fewer messages.
func readContent(table *nftables.Table) (content tableContent) {
	// Every kind of message has the table's name as its first attribute, with this type.
	tableName := nl.NewRtAttr(unix.NFTA_TABLE_NAME, nl.ZeroTerminated(table.Name))
	hash := sha256.New()
	addDump := func(messageType int, filters ...nl.NetlinkRequestData) (messageCount int) {
		request := nl.NewNetlinkRequest(unix.NFNL_SUBSYS_NFTABLES<<8|messageType, unix.NLM_F_DUMP)
		request.Data = append([]nl.NetlinkRequestData{&nl.Nfgenmsg{NfgenFamily: uint8(table.Family)}, tableName}, filters...)
		messages, _ := request.Execute(unix.NETLINK_NETFILTER, 0)
		for _, message := range messages {
			if attributes := message[nl.SizeofNfgenmsg:]; bytes.HasPrefix(attributes, tableName.Serialize()) {
				hash.Write(attributes)
				messageCount++
			}
		}
		return messageCount
	}
	addDump(unix.NFT_MSG_GETTABLE)
	addDump(unix.NFT_MSG_GETCHAIN)
	content.ruleCount = addDump(unix.NFT_MSG_GETRULE)
	sets, _ := new(nftables.Conn).GetSets(table)
	for _, set := range sets {
		if !set.HasTimeout {
			addDump(unix.NFT_MSG_GETSETELEM, nl.NewRtAttr(unix.NFTA_SET_ELEM_LIST_SET, nl.ZeroTerminated(set.Name)))
		}
	}
	hash.Sum(content.digest[:0])
	return content
}
