package auth

import (
	"encoding/hex"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// A credential has all of its holder's groups, since a wall may later name any of them.
// Entra ID gives up to 200, as UUIDs. Written out, only some 125 would fit, so each goes as its 16 bytes.

const uuidBytes = 16

func uuidOf(id []byte) string {
	return fmt.Sprintf("%x-%x-%x-%x-%x", id[:4], id[4:6], id[6:8], id[8:10], id[10:])
}

// packGroups takes only the groups that unpackGroups spells exactly as they are.
func (c *claims) packGroups() {
	var named []string
	for _, group := range c.Groups {
		id, err := hex.DecodeString(strings.ReplaceAll(group, "-", ""))
		if err == nil && len(id) == uuidBytes && uuidOf(id) == group {
			c.GroupIDs = append(c.GroupIDs, id...)
		} else {
			named = append(named, group)
		}
	}
	c.Groups = named
}

func (c *claims) unpackGroups() error {
	if len(c.GroupIDs)%uuidBytes != 0 {
		return errors.New("a group's ID is cut short")
	}
	for id := range slices.Chunk(c.GroupIDs, uuidBytes) {
		c.Groups = append(c.Groups, uuidOf(id))
	}
	c.GroupIDs = nil
	return nil
}
