// Package markup knows Word's XML as text: its namespaces, the order of a property's elements, and how those map to a
// sheet's properties. It also rewrites some elements of a node, and leaves the other bytes alone.
package markup
