// Package restoring has only tests. They destroy real clusters, restore them from what the nodes shipped, and check the result from outside.
package restoring
