// Package searching holds tests of search and of "what needs me" on real processes. Each answer that is not partial is held against
// what reading every document gives.
package searching
